package mirror

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestThousandsOfCrumbsAreRefilledInOneGoAndWithinAMinute(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		const links = 3000
		keeper := w.start("auditor-0")
		for i := range int64(links) {
			keeper.Learn(w.link(w.log.Branch, 12345+i*300_000, w.log.Size()))
		}
		late, began := w.start("auditor-1"), time.Now()
		if err := NewRefiller(late.set).From(t.Context(), "auditor-0", true); err != nil || time.Since(began) > time.Minute {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		for i := range int64(links) {
			if size := 12345 + i*300_000; isHome(head.LogID{}, size) && !late.knows(size) {
				t.Fatalf("it lacks size %d", size)
			}
		}
	})
}
