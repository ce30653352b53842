package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestEveryShapeOfForkIsProvenOnEveryAPI(t *testing.T) {
	shapes := map[string]func(*simlog.Log) simlog.Head{
		"same size":         func(l *simlog.Log) simlog.Head { return l.Fork("v", l.Size()-3).Sign(l.Size()) },
		"smaller":           func(l *simlog.Log) simlog.Head { return l.Fork("v", l.Size()-9).Sign(l.Size() - 5) },
		"larger":            func(l *simlog.Log) simlog.Head { return l.Fork("v", l.Size()-3).Sign(l.Size() + 30) },
		"before the mirror": func(l *simlog.Log) simlog.Head { return l.Fork("v", 70_000).Sign(70_001) },
		"a power of two":    func(l *simlog.Log) simlog.Head { return l.Fork("v", 60_000).Sign(65_536) },
	}
	for _, kind := range []simlog.API{simlog.Tiles, simlog.SumDB, simlog.StaticCT, simlog.RFC6962, simlog.Rekor, simlog.Sigsum} {
		for shape, fork := range shapes {
			t.Run(string(kind)+"/"+shape, func(t *testing.T) {
				if shape != "smaller" && kind != simlog.Tiles && kind != simlog.RFC6962 {
					needLong(t)
				}
				simulate(t, func(t *testing.T) {
					origin := "example.com/log"
					if kind == simlog.Rekor {
						origin += " - 1"
					}
					log := simlog.New(simlog.Config{Origin: origin, API: kind, Size: 1e6, Rate: 10})
					n := sim.New(t, 7, 3, sim.Log{Log: log, HeadsPerHour: 3600})
					n.BootAll()
					n.Traffic(n.Names(directory.Relay), 60)
					time.Sleep(5 * time.Second)

					victim := n.Open(fork(log).Note)
					if got := n.HandIn("relay-0", n.NewClient(), victim).Status; got != api.Durable {
						t.Fatalf("the hand-in was answered %q", got)
					}
					n.Within(10*time.Second, "every auditor proves the fork", sim.Every(n.Names(directory.Auditor), func(name string) bool {
						return n.Proves(name, victim) && n.Verdict(name, victim) == api.Conflicting
					}))
					if forks := n.Forks("auditor-0"); len(forks) != 1 {
						t.Errorf("one head off the branch made %d pieces of evidence", len(forks))
					}
				})
			})
		}
	}
}

func TestOldHonestHeadIsJudgedOnceAndProvenAtEveryRelay(t *testing.T) {
	needLong(t)
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e9, Rate: 100, Interval: time.Minute})
				w := newWorld(t, 7, 5, directory.Timing{}, sim.Log{Log: log}).startBusy()
				n := w.Network
				old := n.Open(log.HeadAt(time.Now().Add(-60 * 24 * time.Hour)).Note)
				n.HandIn("relay-0", n.NewClient(), old)
				n.Within(10*time.Second, "every auditor finds the head consistent", sim.Every(n.Names(directory.Auditor), func(name string) bool {
					return n.Verdict(name, old) == api.Consistent
				}))
				time.Sleep(3 * time.Minute)
				asked := questionsTo(log)
				for _, name := range n.Names(directory.Relay) {
					if got := w.follow(name, old, 10*time.Second); got.State != api.Consistent {
						t.Errorf("at %s the ticket brings %+v", name, got)
					}
				}
				for _, r := range questionsTo(log)[len(asked):] {
					if slices.ContainsFunc(asked, func(earlier simlog.Request) bool {
						return earlier.URI == r.URI && r.Time.Sub(earlier.Time) > time.Minute
					}) ||
						strings.Contains(r.URI, fmt.Sprint("first=", old.Size())) {
						t.Errorf("%s asked again for %s", r.Requester, r.URI)
					}
				}
			})
		})
	}
}

func TestAnAuditorOnAnEmptyDiskTakesItsPeersBranchOfALogWithoutURL(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true}).startBusy()
		honest, fork := log.Head(), log.Fork("victim", 90).Sign(100)
		w.give(w.relays[0], honest)
		time.Sleep(5 * time.Second)
		w.give(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
		w.SetDisk(w.auditors[0], kv.NewMemory())
		w.Boot(w.auditors[0])
		w.Within(10*time.Second, "the auditor has its verdicts back", func() bool {
			return w.Verdict(w.auditors[0], w.Open(honest.Note)) == api.Consistent && w.Verdict(w.auditors[0], w.Open(fork.Note)) == api.Conflicting
		})
	})
}

// The true head is pinned by the first piece, and the view's head is on the misled auditor's own branch.
func TestAMisledAuditorKeepsTheEvidenceAgainstItsOwnBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
		view := log.Fork("view", 1000).Lead(-100)
		log.Show(view, w.auditors[0])
		other := log.Fork("other", 990).Sign(log.Grow(100).Size)
		w.give(w.relays[0], other)
		w.exposed(time.Minute, other)
		w.exposed(time.Minute, view.Lead(-80).Head())
	})
}

// Auditors prove one fork against different tips, and each keeps only the first piece.
func TestATipInEvidenceReachesEveryAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Rate: 10})
		w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 36000})
		log.Show(log.Fork("ahead", simlog.MaxSize).Lead(3), w.auditors[0])
		w.startBusy()
		time.Sleep(5 * time.Second)
		victim := log.Fork("victim", log.Size()-30).Sign(log.Size() - 25)
		for _, relay := range w.relays {
			w.mustGive(relay, victim)
		}
		w.exposed(10*time.Second, victim)
		time.Sleep(time.Minute)
		for _, name := range w.all {
			for _, e := range w.Forks(name) {
				for _, auditor := range w.auditors {
					if got := w.Verdict(auditor, e.Heads()[1]); got != api.Consistent {
						t.Errorf("%s finds the tip in the evidence of %s %q", auditor, name, got)
					}
				}
			}
		}
	})
}

// Its signed time makes the head current, but only its homes ask for tiles so old.
func TestAnOldTreeThatIsSignedAnewIsConsistentAtEveryAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 5, simlog.StaticCT)
		w.startBusy()
		h := log.Sign(12_345)
		w.mustGive(w.relays[0], h)
		time.Sleep(5 * time.Second)
		w.everyAuditor(0, "finds it consistent", func(name string) bool { return w.Verdict(name, w.Open(h.Note)) == api.Consistent })
	})
}
