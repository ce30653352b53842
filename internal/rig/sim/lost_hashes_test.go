package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func foldedWorld(t *testing.T, auditors int, kind simlog.API) (*world, *simlog.Log, []head.Head) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_150, API: kind})
	w := newWorld(t, 3, auditors, directory.Timing{Window: shortWindow, Poll: 10 * time.Second}, sim.Log{Log: log})
	w.BootAll()
	time.Sleep(10 * time.Second)
	heads := w.oldHeads(log, 1001, 9000, 60)
	w.giveAll(w.relays[0], heads)
	w.Crowd(w.relays[0], 200)
	w.Within(time.Minute, "the homes have the heads", func() bool {
		return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.copies(h) < 3 })
	})
	time.Sleep(shortWindow)
	w.Within(shortWindow, "they fold them", func() bool {
		return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.copies(h) > 0 })
	})
	return w, log, heads
}

func (w *world) lacksRoots(name string, heads []head.Head) error {
	for _, h := range heads {
		if slices.Contains(w.homesOf(h), name) && !w.keepsOld(name, h, true) {
			return fmt.Errorf("%s is ready, and lacks the root at %d", name, h.Size())
		}
	}
	return nil
}

func TestAWipedAuditorWhosePledgeIsAboveAllTipsGetsItsHashes(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for _, dark := range []time.Duration{0, 35 * time.Minute} {
			t.Run(fmt.Sprint(kind, ", dark for ", dark), func(t *testing.T) {
				simulate(t, func(t *testing.T) { pledgeLeads(t, kind, dark) })
			})
		}
	}
}

func pledgeLeads(t *testing.T, kind simlog.API, dark time.Duration) {
	w, log, heads := foldedWorld(t, 3, kind)
	name := w.auditors[0]
	log.Set(simlog.Dark)
	log.Grow(300)
	w.mustCosign(name, log.Branch, log.Size())
	w.wipeInTurn([]string{name})
	if err := w.lacksRoots(name, heads); err != nil {
		t.Error(err)
	}
	time.Sleep(dark)
	log.Set()
	w.Within(6*time.Minute, "it has the roots once the log is back", func() bool { return w.lacksRoots(name, heads) == nil })
}

func TestAllAreReadyOnlyWithTheHashesOfAHomeThatMissedAnEdition(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 4, simlog.Tiles)
		log.Set(simlog.Dark)
		homes := w.homesOf(heads[0])
		away, leavers, other := homes[2], homes[:2], without(w.auditors, homes...)[0]
		w.Disk(away).WriteSync(&kv.Batch{}) // Or the crash would bring back the copies that it has just folded.
		w.Crash(away)
		w.amend(other, func(spec *directory.Spec) {
			spec.Quorum = 2
			spec.Nodes = append(slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return slices.Contains(leavers, n.Name) }), hosttest.Node("new", directory.Auditor))
		})
		for _, name := range leavers {
			w.Crash(name)
		}
		w.auditors = []string{away, other, "new"}
		w.Boot("new")
		time.Sleep(time.Minute)
		w.Boot(away)
		w.everyAuditor(time.Minute, "is ready", func(name string) bool {
			return w.Status(name).Directory == w.Directory().Serial() && w.answersReady(name)
		})
		if err := errors.Join(w.lacksRoots(other, heads), w.lacksRoots("new", heads)); err != nil {
			t.Error(err)
		}
		w.Within(10*time.Minute, "the new homes have the roots", func() bool {
			return w.lacksRoots(other, heads) == nil && w.lacksRoots("new", heads) == nil
		})
	})
}
