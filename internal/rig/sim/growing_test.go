package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAuditorsOfAGrownDirectoryAreReadyOnlyWithTheirOldHeads(t *testing.T) {
	for _, c := range []struct{ from, to int }{{9, 10}, {3, 14}} {
		for _, folded := range []bool{false, true} {
			t.Run(fmt.Sprint(c.from, " to ", c.to, ", folded: ", folded), func(t *testing.T) {
				simulate(t, func(t *testing.T) { directoryGrows(t, c.from, c.to, folded) })
			})
		}
	}
}

func directoryGrows(t *testing.T, from, to int, folded bool) {
	log, timing := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_150}), directory.Timing{Poll: 10 * time.Second}
	if folded {
		timing.Window = shortWindow
	}
	w := newWorld(t, 3, to, timing, sim.Log{Log: log})
	nodes, all, joiners := w.Directory().Spec().Nodes, w.auditors, w.auditors[from:]
	w.auditors = all[:from]
	w.Amend(func(spec *directory.Spec) {
		spec.Quorum = from/2 + 1
		spec.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n directory.Node) bool { return slices.Contains(joiners, n.Name) })
	})
	for _, name := range without(w.all, joiners...) {
		w.Boot(name)
	}
	time.Sleep(10 * time.Second)
	heads := w.oldHeads(log, 1001, 9000, 60)
	w.giveAll(w.relays[0], heads)
	w.Crowd(w.relays[0], 200)
	w.Within(time.Minute, "the homes have the heads", func() bool {
		return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.copies(h) < 3 })
	})
	if folded {
		time.Sleep(shortWindow)
		w.Within(shortWindow, "they fold them", func() bool {
			return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.copies(h) > 0 })
		})
	}
	log.Set(simlog.Dark)
	w.amend(w.auditors[0], func(spec *directory.Spec) { spec.Nodes, spec.Quorum = nodes, to/2+1 })
	w.auditors = all
	for _, name := range joiners {
		w.Boot(name)
	}
	waiting := slices.Clone(w.auditors)
	w.Within(2*time.Minute, "all are ready", func() bool {
		waiting = slices.DeleteFunc(waiting, func(name string) bool {
			if w.Status(name).Directory != w.Directory().Serial() || !w.answersReady(name) {
				return false
			}
			if lacking := slices.DeleteFunc(slices.Clone(heads), func(h head.Head) bool {
				return !slices.Contains(w.homesOf(h), name) || w.keepsOld(name, h, folded)
			}); len(lacking) > 0 {
				t.Errorf("%s is ready, and lacks %d of its heads", name, len(lacking))
			}
			return true
		})
		return len(waiting) == 0
	})
}

func (w *world) keepsOld(name string, h head.Head, folded bool) (kept bool) {
	if judge := w.Node(name).Auditor.Judge; folded {
		_, kept = judge.Mirrors.Of(h.LogID()).RootAt(h.Size())
	} else {
		_, kept = judge.CopyOf(h.LogID(), h.Tree())
	}
	return kept
}
