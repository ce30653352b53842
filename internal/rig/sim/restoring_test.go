package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestWithOneAuditorNewDisksInTurnLoseNoHeadPastTheWindow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
		w := newWorld(t, 4, 1, directory.Timing{Window: shortWindow}, sim.Log{Log: log}).startBusy()
		w.mustGive(w.relays[0], signOld(log.Branch, 12_345))
		time.Sleep(4 * shortWindow)
		log.Set(simlog.Dark)
		w.wipeInTurn(w.all)
		fork := oldFork(log, 12_345)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)
	})
}

func TestAuditorsThatAreAllRestoredFromBackupsGiveNoAllClear(t *testing.T) {
	for _, away := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("relays away for ", away), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 5, 3, simlog.Tiles)
				w.startBusy()
				backups := map[string]*kv.Memory{}
				for _, name := range w.auditors {
					backups[name] = w.Disk(name).CrashImage()
				}
				fork := oldFork(log, 234_567)
				w.mustGive(w.relays[0], fork)
				w.exposed(time.Minute, fork)
				time.Sleep(30 * time.Second)
				for name, backup := range backups {
					w.SetDisk(name, backup)
				}
				w.Net.Partition(func(from, to string) bool { return slices.Contains(w.relays, from) != slices.Contains(w.relays, to) })
				defer time.AfterFunc(away, func() { w.Net.Partition(nil) }).Stop()
				for _, name := range w.auditors {
					w.Boot(name)
				}
				w.everyAuditor(away+time.Minute, "is ready", func(string) bool {
					for _, name := range w.auditors {
						var page api.Forks
						if w.Get(name, "/v1/forks", &page) && len(page.Forks) == 0 {
							t.Fatalf("%s says that there is no fork", name)
						}
					}
					return sim.Every(w.auditors, w.answersReady)()
				})
			})
		})
	}
}

func TestAHomeThatRanButWasAwayForAWindowGetsTheHashesOfFoldedHeads(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
		w := newWorld(t, 3, 3, directory.Timing{Window: shortWindow, Poll: 10 * time.Second}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(5 * time.Minute)
		name, signed := w.auditors[0], signOld(log.Branch, 12_345)
		old := w.Open(signed.Note)
		w.Net.Partition(func(from, to string) bool { return from == name || to == name })
		time.Sleep(30 * time.Second)
		w.mustGive(w.relays[0], signed)
		w.Crowd(w.relays[0], 200)
		w.Within(time.Minute, "the other homes have the head", func() bool { return w.copies(old) == 2 })
		w.Within(2*shortWindow, "they fold it", func() bool { return w.copies(old) == 0 })
		for _, relay := range w.relays { // Those that stood in would bring the head itself.
			w.wipe(relay)
		}
		log.Set(simlog.Dark)
		w.Net.Partition(nil)
		w.Within(time.Minute, "it has the root of the folded head", func() bool {
			_, known := w.Node(name).Auditor.Judge.Mirrors.Of(old.LogID()).RootAt(old.Size())
			return known
		})
	})
}

func TestThreeNewNeighboursAreReadyOnlyWithTheirCopiesOrNameTheCause(t *testing.T) {
	for _, away := range []time.Duration{0, 2 * time.Minute} {
		t.Run(fmt.Sprint("the former homes are away for ", away), func(t *testing.T) {
			simulate(t, func(t *testing.T) { threeNeighboursJoin(t, away) })
		})
	}
}

func threeNeighboursJoin(t *testing.T, away time.Duration) {
	w, log := oldWorld(t, 3, 8, simlog.Tiles)
	nodes, joiners, former := w.Directory().Spec().Nodes, w.auditors[:3], w.auditors[3:6]
	w.Amend(func(spec *directory.Spec) {
		spec.Quorum = 3
		spec.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n directory.Node) bool { return slices.Contains(joiners, n.Name) })
	})
	for _, name := range without(w.all, joiners...) {
		w.Boot(name)
	}
	w.Traffic(w.relays, 60)
	time.Sleep(10 * time.Second)
	heads := w.oldHeads(log, 1001, 300, 60)
	w.giveAll(w.relays[0], heads)
	time.Sleep(30 * time.Second)
	for _, name := range former {
		w.Crash(name)
	}
	defer time.AfterFunc(away, func() {
		for _, name := range former {
			w.Boot(name)
		}
	}).Stop()
	w.amend(w.auditors[7], func(spec *directory.Spec) { spec.Nodes = nodes })
	for _, name := range joiners {
		w.Boot(name)
	}
	if time.Sleep(away / 2); away > 0 {
		for _, name := range joiners {
			w.expectCopiesOrCause(name, heads, former)
		}
	}
	w.Within(away+time.Minute, "the joiners are ready", sim.Every(joiners, w.answersReady))
	time.Sleep(30 * time.Second)
	for _, h := range heads {
		if got := w.Verdict(joiners[0], h); got != api.Consistent {
			t.Fatalf("the head of size %d is %q", h.Size(), got)
		}
	}
}

// expectCopiesOrCause lets an auditor be ready only with all its heads, and else has it name one of those that are away.
func (w *world) expectCopiesOrCause(name string, heads []head.Head, away []string) {
	w.t.Helper()
	status := w.Status(name)
	lacks := slices.ContainsFunc(heads, func(h head.Head) bool {
		_, held := w.Node(name).Auditor.Judge.Homes.Get(entry.HeadKey(h))
		return !held && slices.Contains(w.homesOf(h), name)
	})
	if status.Ready && lacks || !status.Ready && !slices.ContainsFunc(away, func(other string) bool { return strings.Contains(status.Problem, other) }) {
		w.t.Errorf("%s is ready: %v, lacks heads: %v, and says %q", name, status.Ready, lacks, status.Problem)
	}
}

func TestEveryFeedListsBothHeadsOfAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		fork := oldFork(log, 234_567)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)
		time.Sleep(10 * time.Second)
		for _, name := range w.all {
			for _, h := range w.Forks(name)[0].Heads() {
				if !slices.Contains(w.public(name), string(h.Bytes())) {
					t.Errorf("the feed of %s lacks the head of size %d", name, h.Size())
				}
			}
		}
	})
}

func TestALostDiskLowersNoCountOfForks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		// Evidence that is made while the log is dark pairs heads that an auditor can later judge.
		log.Set(simlog.Dark)
		var forks []head.Head
		for size := int64(1000); size < 4000; size += 500 {
			w.mustGive(w.relays[0], signOld(log.Branch, size))
			for _, victim := range []string{"a", "b", "c"} {
				fork := signOld(log.Fork(fmt.Sprint(victim, size), size-7), size)
				w.mustGive(w.relays[1], fork)
				forks = append(forks, w.Open(fork.Note))
			}
		}
		time.Sleep(time.Minute)
		log.Set()
		time.Sleep(5 * time.Minute)
		for _, name := range w.auditors {
			before := w.logStatus(name).Forks
			w.wipeInTurn([]string{name})
			if after := w.logStatus(name).Forks; after < before {
				t.Errorf("%s counted %d forks, and now %d", name, before, after)
			}
			for _, h := range forks {
				if !w.Proves(name, h) {
					t.Errorf("%s has no evidence against a head of size %d", name, h.Size())
				}
			}
		}
	})
}

func TestWipingAuditorsInTurnLosesNoRootAtARoundSizeOrInTheLastTile(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for _, auditors := range []int{3, 5} {
			t.Run(fmt.Sprint(kind, " ", auditors), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_150, API: kind})
					w := newWorld(t, 3, auditors, directory.Timing{Window: shortWindow, Poll: 10 * time.Second}, sim.Log{Log: log}).startBusy()
					heads := slices.Concat(w.oldHeads(log, 256, 256*301, 8), w.oldHeads(log, 65_536, 3*65_536, 4), w.oldHeads(log, 999_950, 37, 5))
					w.giveAll(w.relays[0], heads)
					w.Within(time.Minute, "the homes have the heads", func() bool { return w.copies(heads[0]) == 3 })
					time.Sleep(3 * shortWindow)
					log.Set(simlog.Dark)
					w.wipeInTurn(w.auditors)
					for _, h := range heads {
						for _, name := range w.homesOf(h) {
							if _, known := w.Node(name).Auditor.Judge.Mirrors.Of(h.LogID()).RootAt(h.Size()); !known || w.copies(h) > 0 {
								t.Errorf("%s has the root at %d: %v, with %d copies", name, h.Size(), known, w.copies(h))
							}
						}
					}
				})
			})
		}
	}
}

func TestAnEditionThatReplacesTheOnlyAuditorReachesEveryRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 6, 1, simlog.Tiles)
		w.startBusy()
		time.Sleep(time.Minute)
		away := w.relays[3]
		w.Net.Partition(func(from, to string) bool {
			return (from == away || to == away) && from != w.auditors[0] && to != w.auditors[0]
		})
		w.amend(w.relays[0], func(spec *directory.Spec) {
			spec.Nodes = append(slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Role == directory.Auditor }), hosttest.Node("new", directory.Auditor))
		})
		w.Boot("new")
		hasIt := func(name string) bool { return w.Status(name).Directory == w.Directory().Serial() }
		w.Within(time.Minute, "the relays in reach have the edition", sim.Every(without(w.relays, away), hasIt))
		time.Sleep(time.Minute)
		w.Net.Partition(nil)
		w.Within(3*time.Minute, "all relays have it", sim.Every(w.relays, hasIt))
		w.auditors = []string{"new"}
		fork := oldFork(log, 234_567)
		w.mustGive(away, fork)
		w.exposed(time.Minute, fork)
	})
}

func TestAuditorsAreQuietOnlyWithoutCrowds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 4, 2, simlog.Tiles)
		w.BootAll()
		for _, busy := range []bool{true, false} {
			for began := time.Now(); time.Since(began) < 11*time.Minute; time.Sleep(20 * time.Second) {
				for _, name := range w.relays {
					if busy {
						w.Crowd(name, 80)
					}
				}
			}
			for _, name := range w.auditors {
				if w.Status(name).Quiet == busy {
					t.Errorf("with crowds %v, %s is quiet: %v", busy, name, busy)
				}
			}
		}
	})
}
