package judge

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestAReportOfTaggingOutlivesARestartAndAStepOfTheClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		log := a.open(a.log.Head()).LogID()
		a.KeepReports([]feed.Entry{ledger.NewReport(log, ledger.Proven, clock.Now(), nil)})
		if a.restart(); !a.OverBudget(log) {
			t.Fatal("a restart ended the report")
		}
		clock.SetSkew(2 * time.Hour)
		defer clock.SetSkew(0)
		if a.restart(); !a.OverBudget(log) {
			t.Error("a step of the clock ended the report")
		}
		if time.Sleep(time.Hour); a.OverBudget(log) {
			t.Error("the report never ends")
		}
	})
}
