package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// amend signs the next directory, and gives it to one node.
func (w *world) amend(to string, change func(*directory.Spec)) {
	must.Do(w.Node(to).Env.Directory.Offer(w.Amend(change).Bytes()))
}

// wipeInTurn replaces each node's disk the moment that the last node says ready.
func (w *world) wipeInTurn(names []string) {
	w.t.Helper()
	for _, name := range names {
		w.wipe(name)
		for began := time.Now(); !w.answersReady(name); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				w.t.Fatalf("%s is not ready: %q", name, w.Status(name).Problem)
			}
		}
	}
}

func TestWipingAuditorsInTurnLosesNoOldHeadAndDelaysNoLaterFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		heads := w.oldHeads(log, 1001, 300, 300)
		w.giveAll(w.relays[0], heads)
		time.Sleep(time.Minute)
		// Copies come more slowly than the feed, as they do when they are many.
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(_, method string) bool {
				if method == "home.pull" {
					time.Sleep(time.Second)
				}
				return false
			}}
		}
		w.BootAll()
		time.Sleep(time.Minute)
		w.wipeInTurn(w.auditors)
		for _, h := range heads {
			if got := w.Verdict(w.auditors[0], h); got != api.Consistent {
				t.Fatalf("the head of size %d is %q", h.Size(), got)
			}
		}
		fork := oldFork(log, 234_567)
		w.mustGive(w.relays[1], fork)
		w.exposed(time.Minute, fork)
	})
}

func TestWipingAuditorsInTurnLosesNoHash(t *testing.T) {
	for _, how := range []string{"the log is dark", "its url is removed", "it gives only proofs"} {
		t.Run(how, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				config := simlog.Config{Origin: "example.com/log", Size: 100_000}
				if how == "it gives only proofs" {
					config.API = simlog.RFC6962
				}
				log := simlog.New(config)
				w := newWorld(t, 3, 3, directory.Timing{Window: shortWindow, Poll: 10 * time.Second}, sim.Log{Log: log})
				w.BootAll()
				old := w.Open(signOld(log.Branch, 12_345).Note)
				w.mustGive(w.relays[0], signOld(log.Branch, 12_345))
				w.Crowd(w.relays[0], 200)
				w.Within(time.Minute, "the homes have the head", func() bool { return w.copies(old) == len(w.auditors) })
				log.Grow(60_000)
				w.Within(2*shortWindow, "they fold it", func() bool { return w.copies(old) == 0 })
				sizes := []int64{old.Size(), 100_001, 159_000}
				if config.API == simlog.RFC6962 {
					sizes = sizes[:1]
				}
				if log.Set(simlog.Dark); how == "its url is removed" {
					w.amend(w.auditors[0], func(spec *directory.Spec) { spec.Logs[0].URL = "" })
				}
				w.wipeInTurn(w.auditors)
				for _, name := range w.auditors {
					for _, size := range sizes {
						if _, known := w.Node(name).Auditor.Judge.Mirrors.Of(old.LogID()).RootAt(size); !known {
							t.Errorf("%s has lost the root at %d", name, size)
						}
					}
				}
			})
		})
	}
}

func TestAnAuditorIsReadyOnlyWithTheHashesOfHeadsThatWereFoldedWithoutIt(t *testing.T) {
	for _, how := range []string{"a backup", "a backup and a longer window", "an empty disk and a retired log"} {
		t.Run(how, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
				w := newWorld(t, 3, 3, directory.Timing{Window: shortWindow, Poll: 10 * time.Second}, sim.Log{Log: log})
				w.BootAll()
				time.Sleep(5 * time.Minute)
				name, signed := w.auditors[0], signOld(log.Branch, 12_345)
				disk, old := w.Disk(name).CrashImage(), w.Open(signed.Note)
				w.mustGive(w.relays[0], signed)
				w.Crowd(w.relays[0], 200)
				w.Within(time.Minute, "the homes have the head", func() bool { return w.copies(old) == len(w.auditors) })
				w.Within(2*shortWindow, "they fold it", func() bool { return w.copies(old) == 0 })
				if log.Set(simlog.Dark); how == "a backup and a longer window" {
					w.amend(name, func(spec *directory.Spec) { spec.Timing.Window = 14 * day })
				} else if how != "a backup" {
					w.amend(name, func(spec *directory.Spec) { spec.Logs[0].Retired = true })
					disk = kv.NewMemory()
				}
				w.SetDisk(name, disk)
				w.Boot(name)
				w.Within(time.Minute, "the auditor is ready", func() bool { return w.answersReady(name) })
				if _, known := w.Node(name).Auditor.Judge.Mirrors.Of(old.LogID()).RootAt(old.Size()); !known {
					t.Error("it lacks the root of the folded head")
				}
			})
		})
	}
}
