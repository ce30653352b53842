package sim_test

import (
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
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// foldedWorld has heads of which only hashes are left: the relays have dropped them too, as full ones do.
func foldedWorld(t *testing.T, auditors int, kind simlog.API) (*world, *simlog.Log, []head.Head) {
	w, log, heads := foldedAtHomes(t, auditors, kind)
	w.dropRelaysCopies()
	w.awaitEdition()
	return w, log, heads
}

func (w *world) dropRelaysCopies() {
	const segmentKeySize = 14
	for _, name := range w.relays {
		w.Crash(name)
		var b kv.Batch
		w.Disk(name).Scan(kv.Key(kv.SpaceHome), kv.End(kv.Key(kv.SpaceHome)), func(key, _ []byte) bool {
			if len(key) == 1+8+feed.KeySize || len(key) == 1+segmentKeySize {
				b.Delete(slices.Clone(key))
			}
			return true
		})
		b.DeleteRange(kv.Key(kv.SpaceListing), kv.End(kv.Key(kv.SpaceListing)))
		w.Disk(name).WriteSync(&b)
		for key := range home.Stored(w.Disk(name)) {
			w.t.Fatalf("%s still has the head %x", name, key)
		}
	}
	for _, name := range w.relays {
		w.Boot(name)
	}
}

func foldedAtHomes(t *testing.T, auditors int, kind simlog.API) (*world, *simlog.Log, []head.Head) {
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

// missedEdition has one home of the first head down while an edition removes the other two.
func missedEdition(t *testing.T) (w *world, heads []head.Head, away, other string) {
	w, log, heads := foldedWorld(t, 4, simlog.Tiles)
	log.Set(simlog.Dark)
	homes := w.homesOf(heads[0])
	away, other = homes[2], without(w.auditors, homes...)[0]
	leavers := homes[:2]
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
	return w, heads, away, other
}

func (w *world) mustHaveRootsOnceReady(heads []head.Head) {
	w.t.Helper()
	w.everyAuditor(time.Minute, "is ready", func(name string) bool {
		return w.Status(name).Directory == w.Directory().Serial() && w.answersReady(name)
	})
	for _, name := range w.auditors {
		if err := w.lacksRoots(name, heads); err != nil {
			w.t.Error(err)
		}
	}
}

func TestAllAreReadyOnlyWithTheHashesOfAHomeThatMissedAnEdition(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads, away, other := missedEdition(t)
		if !w.answersReady(other) || !w.answersReady("new") {
			t.Error("an auditor that may be dead keeps the others unready")
		}
		w.Boot(away)
		w.mustHaveRootsOnceReady(heads)
	})
}

func TestAWipedAuditorWhosePledgePassedItsOwnTipByGetsItsHashes(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, heads := foldedWorld(t, 3, kind)
				name := w.auditors[0]
				m := w.Node(name).Auditor.Judge.Mirrors.Of(heads[0].LogID())
				log.Set(simlog.Dark)
				// The tip moves to a head that is not public, so the calls prove from the last cosigned one.
				tip, _ := m.Tip()
				log.Grow(77)
				if !m.Learn(mirror.Link{From: tip.Tree(), To: w.Open(log.Sign(log.Size()).Note), Proof: log.Proof(tip.Size(), log.Size())}) {
					t.Fatal("the tip does not move")
				}
				for range 2 {
					log.Grow(70_000)
					w.mustCosign(name, log.Branch, log.Size())
				}
				if _, known := m.RootAt(log.Size()); known {
					t.Fatal("the mirror has followed the calls")
				}
				w.wipeInTurn([]string{name})
				if err := w.lacksRoots(name, heads); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestANewHomeThatWasDownTooTakesTheHashesOfAHomeThatMissedAnEdition(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads, away, other := missedEdition(t)
		w.Crash(other)
		w.Crash("new")
		w.Boot(away)
		time.Sleep(time.Minute)
		w.Boot(other)
		w.Boot("new")
		w.mustHaveRootsOnceReady(heads)
	})
}

func TestAnAuditorThatMissedAnEditionGetsReadyThoughTwoFarOnesAreDead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, _ := foldedWorld(t, 12, simlog.Tiles)
		away := w.auditors[0]
		ring := w.Directory().After(away, directory.Auditor)
		far, leaver := ring[4].Name, ring[10].Name
		w.Disk(away).WriteSync(&kv.Batch{})
		w.Crash(away)
		w.amend(far, func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == leaver })
		})
		w.Crash(leaver)
		w.Within(time.Minute, "the others are ready", sim.Every(without(w.auditors, away, leaver), w.readyUnderLastEdition))
		for _, n := range ring[4:7] {
			w.Crash(n.Name)
		}
		w.Boot(far)
		w.Within(time.Minute, "the neighbour of the dead is ready", func() bool { return w.answersReady(far) })
		w.Boot(away)
		w.Within(time.Minute, "the one that returns is ready", func() bool { return w.readyUnderLastEdition(away) })
	})
}
