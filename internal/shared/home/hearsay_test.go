package home

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestALossIsReportedOnlyToANodeThatCouldStandIn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 7, 3)
		k := h.holders["relay-0"]
		lost := []string{"auditor-0", "auditor-1", "relay-2", "relay-3", "relay-4", "relay-5", "relay-6"}
		for _, name := range append(lost, "auditor-2", "relay-1") {
			h.Crash(name)
		}
		time.Sleep(2 * lostAfter)
		must.Get(k.serveGreet(t.Context(), "relay-1", greeting{Lost: lost}))
		if got := k.peers.all(func(a *acquaintance) bool { return a.reported }); len(got) == 0 || slices.ContainsFunc(got, isAuditor) {
			t.Errorf("a relay takes %v for lost", got)
		}
	})
}
