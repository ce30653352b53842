package sim_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAPledgeUnderARemovedKeyDecidesWhichAuditorIsFollowed(t *testing.T) {
	for name, c := range map[string]struct{ wiped, forked bool }{
		"an old disk, a fork": {forked: true}, "an empty disk, a fork": {wiped: true, forked: true},
		"an old disk, no fork": {}, "an empty disk, no fork": {wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const origin = "example.com/log"
				log := simlog.New(simlog.Config{Origin: origin, Size: 149})
				removed := simlog.New(simlog.Config{Origin: origin, Size: 149, KeyOf: "example.com/removed-key"})
				w := newWorld(t, 3, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{removed.Key()} })
				w.BootAll()
				subject, other := w.auditors[0], w.auditors[1]
				w.mustCosign(subject, log.Branch, 149)
				time.Sleep(5 * time.Second)
				w.pledgeOnly(subject, removed.Sign(156))
				w.Crash(subject)
				if c.forked {
					w.mustCosign(other, log.Fork("fork", 150), 200)
				} else {
					w.mustCosign(other, log.Branch, 156)
					w.mustCosign(other, log.Branch, 200)
				}
				d := w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
				for _, name := range append([]string{other}, w.relays...) {
					_ = w.Node(name).Env.Directory.Offer(d.Bytes()) // Another node may have been faster.
				}
				if c.wiped {
					w.SetDisk(subject, kv.NewMemory())
				}
				w.Boot(subject)
				time.Sleep(30 * time.Second)
				if size := w.logStatus(subject).Size; (size == 200) == c.forked {
					t.Fatalf("the branch has size %d", size)
				}
				// The log may first be asked for a proof from the other's tip, which it cannot give for a fork.
				w.Within(10*time.Second, "the true branch is cosigned", func() bool { return w.cosign(subject, log.Branch, 300) })
				w.Within(10*time.Second, "the branch goes on", func() bool { return w.logStatus(subject).Size == 300 })
			})
		})
	}
}

// pledgedUnderRemovedKey wipes the first auditor, whose pledge is a head that sign makes with a key that is then removed.
// The caller boots the nodes.
func pledgedUnderRemovedKey(t *testing.T, auditors int, timing directory.Timing, sign func(removed *simlog.Log) simlog.Head) (w *world, log *simlog.Log, auditor string) {
	const origin = "example.com/log"
	log = simlog.New(simlog.Config{Origin: origin, Size: 149})
	removed := simlog.New(simlog.Config{Origin: origin, Size: 149, KeyOf: "example.com/removed-key"})
	w = newWorld(t, 3, auditors, timing, sim.Log{Log: log})
	w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{removed.Key()} })
	w.BootAll()
	time.Sleep(5 * time.Second)
	w.pledgeOnly(w.auditors[0], sign(removed))
	w.SetDisk(w.auditors[0], kv.NewMemory())
	w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
	return w, log, w.auditors[0]
}

func size156(removed *simlog.Log) simlog.Head { return removed.Sign(156) }

func TestAPledgeUnderARemovedKeyBindsAPolledMirror(t *testing.T) {
	for name, lead := range map[string]int64{"a fork past the pledge": 51, "a fork below the pledge": 4} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, auditor := pledgedUnderRemovedKey(t, 1, directory.Timing{}, size156)
				fork := log.Fork("fork", 150).Lead(lead)
				log.Show(fork, auditor)
				w.BootAll()
				time.Sleep(time.Minute)
				if size := w.logStatus(auditor).Size; size > 150 {
					t.Fatalf("the auditor follows the fork to size %d", size)
				}
				if w.cosign(auditor, fork, 200) {
					t.Fatal("the fork is cosigned")
				}
				log.Grow(151)
				log.Show(log.Branch, auditor)
				w.Within(time.Minute, "the pledged branch is followed", func() bool { return w.logStatus(auditor).Size == 300 })
				w.Within(time.Minute, "it is cosigned", func() bool { return w.cosign(auditor, log.Branch, 300) })
			})
		})
	}
}

func TestAPledgeUnderARemovedKeyOutlastsALogThatGoesOnLying(t *testing.T) {
	for name, auditors := range map[string]int{"with other auditors": 3, "alone": 1} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, auditor := pledgedUnderRemovedKey(t, auditors, directory.Timing{}, size156)
				log.Grow(21)
				fork := log.Fork("fork", 150).Lead(30)
				log.Show(fork, auditor)
				w.BootAll()
				time.Sleep(7 * time.Minute)
				if w.cosign(auditor, fork, 200) {
					t.Fatal("the fork is cosigned")
				}
				if size := w.logStatus(auditor).Size; size > 170 {
					t.Errorf("the auditor follows the fork to size %d", size)
				}
				if auditors == 1 {
					w.giveAmongCrowds(log.Sign(170))
					w.exposed(time.Minute, log.Sign(170))
					w.takesNoSide(auditor, 170, log.Sign(170), fork.Sign(200))
				}
				w.exposed(time.Minute, fork.Sign(200))
			})
		})
	}
}

func TestAThiefsHeadUnderARemovedKeyGetsNoLogReportedOrUnwatched(t *testing.T) {
	for _, size := range []int64{156, 100_000} {
		t.Run(fmt.Sprint("size ", size), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, auditor := pledgedUnderRemovedKey(t, 1, directory.Timing{Withholding: time.Minute}, func(removed *simlog.Log) simlog.Head {
					return removed.Fork("thief", 150).Sign(size)
				})
				log.Grow(151)
				w.BootAll()
				w.notReported(6 * time.Minute)
				// Only the keeper can tell this from a log that lies.
				if w.takesNoSide(auditor, 149, log.Head()); !strings.Contains(w.Status(auditor).Problem, "pin a true checkpoint") {
					t.Errorf("the problem is %q", w.Status(auditor).Problem)
				}
				fork := log.Fork("victim", 200).Sign(250)
				w.giveAmongCrowds(fork)
				w.exposed(time.Minute, fork)
				w.amend(auditor, pinning(log.Tree(300)))
				const left = `it cosigns no head of the logs ["example.com/log"]: what it has cosigned under a removed key is not shown to be on the pinned branch. If that lasts, give it a new key`
				w.Within(time.Minute, "the heads have their verdicts", func() bool {
					return w.Verdict(auditor, w.Open(log.Head().Note)) == api.Consistent && w.Verdict(auditor, w.Open(fork.Note)) == api.Conflicting && w.Status(auditor).Problem == left
				})
			})
		})
	}
}

func TestAnHonestLogIsFollowedFromBelowAPledgeUnderARemovedKey(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const origin = "example.com/log"
				log := simlog.New(simlog.Config{Origin: origin, API: kind, Size: 1000})
				removed := simlog.New(simlog.Config{Origin: origin, API: kind, Size: 1000, KeyOf: "example.com/removed-key"})
				w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{removed.Key()} })
				w.BootAll()
				auditor, stale := w.auditors[0], log.Sign(700)
				time.Sleep(5 * time.Second)
				log.Grow(100)
				w.pledgeOnly(auditor, removed.Sign(1100))
				w.SetDisk(auditor, kv.NewMemory())
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
				fresh := time.Now().Add(15 * time.Minute)
				w.frontOf(auditor, servingHead(func() []byte {
					if time.Now().After(fresh) {
						return nil
					}
					return stale.Note
				})).BootAll()
				w.Within(time.Minute, "the log is followed", func() bool { return w.logStatus(auditor).Size >= 700 })
				w.notReported(15 * time.Minute)
				log.Grow(100)
				w.Within(time.Minute, "the log is cosigned", func() bool { return w.cosign(auditor, log.Branch, 1200) })
			})
		})
	}
}

func TestAnOldPinDoesNotReplaceAPledgeUnderARemovedKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const origin = "example.com/log"
		log := simlog.New(simlog.Config{Origin: origin, Size: 149})
		removed := simlog.New(simlog.Config{Origin: origin, Size: 149, KeyOf: "example.com/removed-key"})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.Amend(pinning(log.Tree(100)))
		w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{removed.Key()} })
		w.BootAll()
		time.Sleep(5 * time.Second)
		auditor, fork := w.auditors[0], log.Fork("fork", 150).Lead(51)
		w.pledgeOnly(auditor, removed.Sign(156))
		w.SetDisk(auditor, kv.NewMemory())
		w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
		log.Show(fork, auditor)
		w.BootAll()
		time.Sleep(time.Minute)
		w.takesNoSide(auditor, 156, fork.Sign(200))
	})
}

func TestAPledgeUnderARemovedKeyBringsItsLineage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const origin = "example.com/log"
		before := simlog.New(simlog.Config{Origin: origin, KeyOf: "example.com/removed-key"})
		after := simlog.New(simlog.Config{Origin: origin})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: before, NoURL: true})
		w.BootAll()
		auditor := w.auditors[0]
		w.mustCosign(auditor, before.Branch, 77)
		w.mustCosign(auditor, before.Branch, 156)
		w.SetDisk(auditor, kv.NewMemory())
		w.Amend(func(spec *directory.Spec) { spec.Logs[0].Key = after.Key() })
		w.BootAll()
		w.Within(time.Minute, "size 300 is cosigned", func() bool { return w.cosign(auditor, after.Branch, 300) })
		if w.Node(auditor).Auditor.Judge.BridgeOf(w.Open(after.Sign(77).Note)) == nil {
			t.Error("the auditor cannot prove the head before its pledge")
		}
	})
}

func TestAPinFromBeforeATheftFreesAuditorsThatRestartInTurn(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) { pinAfterTheft(t, kind, false) })
		})
	}
}

func TestAPinThatComesBeforeTheNewKeyFreesAnAuditorThatRestartedBetweenThem(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) { pinAfterTheft(t, kind, true) })
		})
	}
}

// pinAfterTheft has the auditors follow a thief, and requires that a pin and a new key free them.
func pinAfterTheft(t *testing.T, kind simlog.API, pinComesFirst bool) {
	const origin = "example.com/log"
	stolen := simlog.New(simlog.Config{Origin: origin, API: kind, Size: 700, KeyOf: "example.com/stolen-key"})
	log := simlog.New(simlog.Config{Origin: origin, API: kind, Size: 2000})
	w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: stolen})
	var isBack atomic.Bool
	w.behind(func() front {
		return func(r *http.Request) *http.Response {
			if !isBack.Load() {
				return nil
			}
			return answerTo(log, "auditor", r)
		}
	})
	w.BootAll()
	time.Sleep(10 * time.Second)
	thief := stolen.Fork("thief", 800).Lead(400)
	for _, name := range w.auditors {
		stolen.Show(thief, name)
	}
	w.everyAuditor(time.Minute, "follows the thief", func(name string) bool { return w.logStatus(name).Size == 1100 })
	time.Sleep(10 * time.Second)
	stolen.Set(simlog.Dark)
	if pinComesFirst {
		w.amend(w.relays[0], pinning(log.Tree(700)))
		w.awaitEdition()
		for _, name := range w.auditors {
			w.Boot(name)
			time.Sleep(30 * time.Second)
		}
	}
	w.amend(w.relays[0], func(spec *directory.Spec) {
		spec.Logs[0].Key = log.Key()
		pinning(log.Tree(700))(spec)
	})
	w.awaitEdition()
	// While the log is dark, the others offer the thief's tip to each that restarts.
	for _, name := range w.auditors {
		w.Boot(name)
		time.Sleep(30 * time.Second)
	}
	isBack.Store(true)
	w.everyAuditor(2*time.Minute, "follows the log", func(name string) bool {
		return w.Verdict(name, w.Open(log.Head().Note)) == api.Consistent
	})
	w.awaitEdition()
}
