package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// missed hands in a rival of an old head whose log is dark, and gives an error if no fork is proven.
func (w *world) missed(log *simlog.Log, size int64) error {
	fork := oldFork(log, size)
	w.mustGive(w.relays[0], fork)
	w.held(time.Minute, fork)
	time.Sleep(time.Minute)
	if !sim.Every(w.auditors, func(name string) bool { return w.Proves(name, w.Open(fork.Note)) })() {
		return errors.New("an acknowledged head is lost, and its rival proves no fork")
	}
	return nil
}

func TestAProvenHeadOutlivesTheDisksOfItsThreeHomes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		time.Sleep(10 * time.Second)
		const size, controlSize = 12_345, 3_012_345
		for _, n := range []int64{size, controlSize} {
			if got := w.follow(w.relays[0], w.Open(signOld(log.Branch, n).Note), 30*time.Second); got.State != api.Consistent {
				t.Fatalf("the head is %s", got.State)
			}
		}
		time.Sleep(time.Minute)
		log.Set(simlog.Dark)
		if err := w.missed(log, controlSize); err != nil {
			t.Fatal("before any disk is lost: ", err)
		}
		for _, name := range w.auditors {
			w.SetDisk(name, kv.NewMemory())
		}
		for _, name := range w.auditors {
			w.Boot(name)
		}
		if err := w.missed(log, size); err != nil {
			t.Error(err)
		}
	})
}

func TestWithOneAuditorAHeadThatAnEarlierReleaseFoldedOutlivesNewDisksInTurn(t *testing.T) {
	for _, grows := range []bool{false, true} {
		t.Run(fmt.Sprint("the log grows after the upgrade: ", grows), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, heads := upgradedAfterFolding(t, 0)
				if grows {
					log.Set()
					for range 5 {
						log.Grow(40_000)
						time.Sleep(time.Hour / 3)
					}
					log.Set(simlog.Dark)
				}
				w.wipeInTurn(slices.Concat(w.all, w.all))
				if err := w.missed(log, heads[1].Size()); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestTheOnlyAuditorIsNotReadyWhileItAloneHasTheHashesOfFoldedHeads(t *testing.T) {
	for name, remedy := range map[string]func(*world){
		"a larger disk_budget": func(w *world) {
			w.Prepare = nil
			for _, relay := range w.relays {
				w.Boot(relay)
			}
		},
		"add an auditor": func(w *world) { w.addNodes(directory.Auditor, []string{"auditor-100"}, true) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, heads := upgradedAfterFolding(t, 1<<20)
				auditor := w.auditors[0]
				for range 2 {
					for range 200 {
						if time.Sleep(100 * time.Millisecond); w.answersReady(auditor) {
							t.Fatal("the auditor is ready")
						}
					}
					if problem := w.Status(auditor).Problem; !strings.Contains(problem, name) || !strings.Contains(problem, log.Origin()) {
						t.Fatalf("the auditor says %q", problem)
					}
					w.Boot(auditor)
				}
				time.Sleep(20 * time.Second)
				remedy(w)
				w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.readyUnderLastEdition))
				w.wipeInTurn(w.all)
				if err := w.missed(log, heads[1].Size()); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAHeadThatThreeAuditorsFoldedOutlivesTheDiskOfTheLastOne(t *testing.T) {
	t.Run("the others leave now", func(t *testing.T) { foldAndShrinkToOneAuditor(t, false) })
	t.Run("they left before the upgrade", func(t *testing.T) { foldAndShrinkToOneAuditor(t, true) })
}

func foldAndShrinkToOneAuditor(t *testing.T, inFormat3 bool) {
	simulate(t, func(t *testing.T) {
		const size, controlSize = 12_345, 62_345
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
		w := newWorld(t, 3, 3, directory.Timing{Window: 2 * time.Minute}, sim.Log{Log: log}).startBusy()
		time.Sleep(10 * time.Second)
		old := signOld(log.Branch, size)
		w.mustGive(w.relays[0], old)
		w.mustGive(w.relays[0], signOld(log.Branch, controlSize))
		w.held(time.Minute, old)
		w.Within(10*time.Minute, "the head is folded", func() bool { return w.copies(w.Open(old.Note)) == 0 })
		log.Set(simlog.Dark)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Quorum = 1 })
		for _, name := range w.auditors[1:] {
			w.remove(w.relays[0], name)
			w.Crash(name)
			time.Sleep(time.Minute)
		}
		if w.auditors = w.auditors[:1]; inFormat3 {
			w.Crash(w.auditors[0])
			var b kv.Batch
			id := w.Open(old.Note).LogID()
			b.Delete(kv.Key(kv.SpaceMirror, id[:], []byte("F")))
			b.Set(kv.Key(kv.SpaceMirror, id[:], []byte("L")), []byte{0})
			w.Disk(w.auditors[0]).WriteSync(&b)
			w.Boot(w.auditors[0])
		}
		if err := w.missed(log, controlSize); err != nil {
			t.Fatal("before any disk is lost: ", err)
		}
		w.wipeInTurn(slices.Concat(w.relays, w.auditors))
		if err := w.missed(log, size); err != nil {
			t.Error(err)
		}
	})
}

func TestWithOneAuditorTheArchiveOfAnUnlistedLogOutlivesNewDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := upgradedAfterFolding(t, 0)
		logs := w.Directory().Spec().Logs
		w.amend(w.relays[0], removeLogs)
		time.Sleep(20 * time.Second)
		w.wipeInTurn(slices.Concat(w.all, w.all))
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
		w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.readyUnderLastEdition))
		if err := w.missed(log, heads[1].Size()); err != nil {
			t.Error(err)
		}
	})
}

// upgradedAfterFolding leaves the log dark. With a budget, the auditor has more hashes than relays archive.
func upgradedAfterFolding(t *testing.T, budget int64) (*world, *simlog.Log, []head.Head) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
	w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log}).startBusy()
	time.Sleep(10 * time.Second)
	heads := w.oldHeads(log, 12_345, 30_000, 2)
	w.giveAll(w.relays[0], heads)
	if budget > 0 {
		log.Grow(20_000)
		w.Prepare = func(env *host.Env) { env.DiskBudget = budget }
	}
	time.Sleep(time.Minute)
	// An earlier release leaves the hashes, no copy, and no record of the mirror's size at an upgrade.
	for _, h := range heads {
		w.Node(w.auditors[0]).Auditor.Judge.Recall(h)
	}
	w.Disk(w.auditors[0]).WriteSync(&kv.Batch{})
	for _, name := range w.all {
		w.Crash(name)
		var b kv.Batch
		w.Disk(name).Scan(kv.Key(kv.SpaceHome), kv.End(kv.Key(kv.SpaceHome)), func(key, value []byte) bool {
			if bytes.Contains(value, heads[0].Bytes()) || bytes.Contains(value, heads[1].Bytes()) {
				b.Delete(slices.Clone(key))
			}
			return true
		})
		b.DeleteRange(kv.Key(kv.SpaceListing), kv.End(kv.Key(kv.SpaceListing)))
		id := heads[0].LogID()
		b.Delete(kv.Key(kv.SpaceMirror, id[:], []byte("L")))
		w.Disk(name).WriteSync(&b)
	}
	log.Set(simlog.Dark)
	if budget == 0 {
		w.BootAll()
	} else {
		for _, name := range w.all {
			w.Boot(name)
		}
		w.Within(time.Minute, "the relays are ready", sim.Every(w.relays, w.answersReady))
	}
	if err := w.missed(log, heads[0].Size()); err != nil {
		t.Fatalf("before the new disks: %v", err)
	}
	return w, log, heads
}

func TestTheOnlyAuditorCountsNoArchiveOfALeavingRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, _ := upgradedAfterFolding(t, 1<<20)
		auditor, roomy, cramp := w.auditors[0], w.relays[0], w.Prepare
		w.Prepare = nil
		w.Boot(roomy)
		w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.readyUnderLastEdition))
		w.Prepare = cramp
		w.succeed([]string{roomy}, true)
		time.Sleep(2 * time.Minute)
		if s := w.Status(auditor); s.Ready || !strings.Contains(s.Problem, "disk_budget") {
			t.Errorf("the only whole archive is about to go, and the auditor is ready: %v, with the problem %q", s.Ready, s.Problem)
		}
	})
}
