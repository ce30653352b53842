package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// withoutZone has lost one of three zones, each with an auditor. warned is whether the directory's losses name it.
func withoutZone(t *testing.T, relays int, zone string) (w *world, log *simlog.Log, warned bool) {
	w, log = oldWorld(t, relays, 3, simlog.Tiles)
	w.Amend(func(spec *directory.Spec) {
		spec.Placement = directory.Placement{}
		for i := range spec.Nodes {
			spec.Nodes[i].Zone = fmt.Sprint("zone-", i%3)
		}
	})
	w.BootAll()
	w.pollenReaches(time.Minute, log.Size())
	w.pollenReaches(time.Minute, log.Grow(100).Size)
	w.mustGive(w.relays[0], signOld(log.Branch, 400))
	lost := w.zone(zone, w.all)
	for _, name := range lost {
		w.Crash(name)
	}
	w.relays, w.auditors, w.all = without(w.relays, lost...), without(w.auditors, lost...), without(w.all, lost...)
	return w, log, slices.ContainsFunc(w.Directory().Losses(), func(line string) bool { return strings.Contains(line, zone) })
}

func TestThePollenMovesWithoutAZoneThatMayBeLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, warned := withoutZone(t, 6, "zone-0")
		h := log.Grow(100)
		w.allFind(time.Minute, h, api.Consistent)
		var symptom error
		if !warned && !comesTrue(2*time.Minute, func() bool { return w.pollenOfFirstLog(w.relays[0]).Size() == h.Size }) {
			symptom = errors.New("the pollen stands still, though a quorum of auditors has proven the next head")
		}
		knownbug.Expect(t, "K283", symptom)
	})
}

func TestHeadsAreAcknowledgedWithoutAZoneThatMayBeLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, warned := withoutZone(t, 7, "zone-0")
		time.Sleep(time.Minute)
		isShort := func(name string) bool {
			got := w.give(name, oldFork(log, 500))
			if got != api.Durable && (got != api.Retry || !w.Status(name).ShortOfCopies) {
				t.Errorf("%s answers %q for another cause than a want of copies", name, got)
			}
			return got == api.Retry
		}
		var symptom error
		if !warned && sim.Every(w.relays, isShort)() {
			symptom = fmt.Errorf("none of the %d relays that are left acknowledges a new head", len(w.relays))
		}
		knownbug.Expect(t, "K284", symptom)
	})
}
