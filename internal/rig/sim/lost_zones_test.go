package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A shape is a network whose nodes are dealt into zones.
type shape struct {
	relays, auditors, zones int
	// bigOperator runs every relay outside zone-0.
	bigOperator bool
}

// withoutZone has lost a zone. warning is what the directory's losses say of that.
func withoutZone(t *testing.T, s shape, zone string) (w *world, log *simlog.Log, warning string) {
	w, log = oldWorld(t, s.relays, s.auditors, simlog.Tiles)
	w.Amend(func(spec *directory.Spec) {
		spec.Placement = directory.Placement{}
		for i := range spec.Nodes {
			node := &spec.Nodes[i]
			if node.Zone = fmt.Sprint("zone-", i%s.zones); s.bigOperator && node.Role == directory.Relay && i%s.zones > 0 {
				node.Operator = "big"
			}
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
	return w, log, strings.Join(slices.DeleteFunc(w.Directory().Losses(), func(line string) bool { return !strings.Contains(line, zone) }), "")
}

func TestThePollenMovesWithoutAZoneThatMayBeLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, warning := withoutZone(t, shape{relays: 6, auditors: 3, zones: 3}, "zone-0")
		if warning != "" {
			t.Errorf("one of three equal zones may not be lost: %s", warning)
		}
		w.pollenReaches(2*time.Minute, log.Grow(100).Size)
		w.Boot(w.auditors[0])
		w.pollenReaches(2*time.Minute, log.Grow(100).Size)
	})
}

func TestTheLossOfAZoneStopsJustWhatTheDirectorySays(t *testing.T) {
	for _, s := range []shape{
		{3, 3, 3, false},
		{4, 3, 3, false},
		{5, 3, 3, false},
		{6, 4, 2, false},
		{7, 3, 3, false},
		{8, 3, 3, false},
		{8, 4, 4, false},
		{9, 3, 3, true},
	} {
		for _, zone := range []string{"zone-0", "zone-1"} {
			t.Run(fmt.Sprint(s, zone), func(t *testing.T) {
				simulate(t, func(t *testing.T) { expectWarnedStoppages(t, s, zone) })
			})
		}
	}
}

func expectWarnedStoppages(t *testing.T, s shape, zone string) {
	w, log, warning := withoutZone(t, s, zone)
	h := log.Grow(100)
	time.Sleep(time.Minute)
	moves := sim.Every(w.relays, func(name string) bool { return w.pollenOfFirstLog(name).Size() == h.Size })()
	cosigns := !strings.Contains(warning, "cosignatures")
	if moves != (cosigns && !strings.Contains(warning, "the pollen stands still")) {
		t.Errorf("the pollen moves: %v, and the warning is %q", moves, warning)
	}
	content := slices.DeleteFunc(slices.Clone(w.auditors), func(name string) bool { return strings.Contains(w.Status(name).Problem, "cosigns nothing") })
	if cosigns != (len(content) >= w.Directory().Quorum()) {
		t.Errorf("the warning is %q, and %v have no problem with cosigning", warning, content)
	}
	acknowledges := func(name string) bool {
		got := w.give(name, oldFork(log, 500))
		if status := w.Status(name); got != api.Durable && (got != api.Retry || !status.ShortOfCopies || status.Trouble() == "") {
			t.Errorf("%s answers %q, is short of copies: %v, and has the problem %q", name, got, status.ShortOfCopies, status.Trouble())
		}
		return got == api.Durable
	}
	if all := sim.Every(w.relays, acknowledges)(); all == strings.Contains(warning, "no new head is acknowledged") {
		t.Errorf("all relays acknowledge: %v, and the warning is %q", all, warning)
	}
}
