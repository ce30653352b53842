package judge

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestAReportOfTaggingOutlivesARestartAndAStepOfTheClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		log := a.open(a.log.Head()).LogID()
		a.KeepReports([]feed.Entry{ledger.NewReport(log, clock.Now(), nil)})
		if a.restart(); !a.OverBudget(log) {
			t.Fatal("a restart ended the report")
		}
		clock.SetSkew(2 * time.Hour)
		defer clock.SetSkew(0)
		var symptom error
		if a.restart(); !a.OverBudget(log) {
			symptom = errors.New("a step of the clock ended the report")
		}
		knownbug.Expect(t, "K31", symptom)
	})
}
