package mirror

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestHundredsOfLogsWithoutAHeadAreRefilledInOneGo(t *testing.T) {
	inWorld(t, "", simlog.Config{}, func(t *testing.T, w *world) {
		w.Amend(func(spec *directory.Spec) {
			for i := range 500 {
				spec.Logs = append(spec.Logs, headtest.NewSigner(fmt.Sprintf("log%d.test", i)).Config())
			}
		})
		w.start("auditor-0")
		late, began := w.start("auditor-1"), time.Now()
		if err := NewRefiller(late.set).From(t.Context(), "auditor-0", true); err != nil || time.Since(began) > time.Minute {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
	})
}
