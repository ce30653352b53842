package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

func TestEveryShapeOfForkIsProvenOnEveryAPI(t *testing.T) {
	shapes := map[string]func(*simlog.Log) simlog.Head{
		"same size":         func(l *simlog.Log) simlog.Head { return l.Fork("v", l.Size()-3).Sign(l.Size()) },
		"smaller":           func(l *simlog.Log) simlog.Head { return l.Fork("v", l.Size()-9).Sign(l.Size() - 5) },
		"larger":            func(l *simlog.Log) simlog.Head { return l.Fork("v", l.Size()-3).Sign(l.Size() + 30) },
		"before the mirror": func(l *simlog.Log) simlog.Head { return l.Fork("v", 70_000).Sign(70_001) },
		"a power of two":    func(l *simlog.Log) simlog.Head { return l.Fork("v", 60_000).Sign(65_536) },
	}
	for _, kind := range []simlog.API{simlog.Tiles, simlog.SumDB, simlog.StaticCT, simlog.RFC6962} {
		for shape, fork := range shapes {
			t.Run(string(kind)+"/"+shape, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6, Rate: 10})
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

func TestOldHonestHeadIsJudgedOnceAndSettles(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e9, Rate: 100, Interval: time.Minute})
				n := sim.New(t, 7, 5, sim.Log{Log: log})
				n.BootAll()
				n.Traffic(n.Names(directory.Relay), 60)
				old := n.Open(log.HeadAt(time.Now().Add(-60 * 24 * time.Hour)).Note)
				n.HandIn("relay-0", n.NewClient(), old)
				n.Within(10*time.Second, "every auditor finds the head consistent", sim.Every(n.Names(directory.Auditor), func(name string) bool {
					return n.Verdict(name, old) == api.Consistent
				}))
				time.Sleep(3 * time.Minute)
				tip := n.Open(log.HeadAt(time.Now().Add(-10 * time.Second)).Note)
				for _, name := range n.Names(directory.Relay) {
					r := n.Node(name).Relay
					if _, proved := r.Prove(old.LogID(), old.Tree(), tip.Tree()); !proved || !r.Settled(old) {
						t.Errorf("%s: proved %v, settled %v", name, proved, r.Settled(old))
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
