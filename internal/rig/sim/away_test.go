package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func unpolledWorld(t *testing.T, relays, auditors int) (*world, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
	w := newWorld(t, relays, auditors, directory.Timing{}, sim.Log{Log: log, NoURL: true})
	w.BootAll()
	w.Traffic(w.relays[:2], 60)
	return w, log
}

// cosignThenFork leaves size 500 cosigned, and a victim's larger fork public.
func (w *world) cosignThenFork(auditor string, log *simlog.Log) simlog.Head {
	w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(auditor, log.Branch, 500) })
	fork := log.Fork("victim", 100).Sign(600)
	w.mustGive(w.relays[0], fork)
	w.Within(2*time.Minute, "the fork is public", func() bool { return w.lists(w.relays[0], fork) })
	time.Sleep(5 * time.Second)
	return fork
}

func (w *world) followsTheCosignedBranch(auditor string, log *simlog.Log, fork simlog.Head) {
	w.t.Helper()
	if size, verdict := w.logStatus(auditor).Size, w.Verdict(auditor, w.Open(fork.Note)); size != 500 || isForIt(verdict) {
		w.t.Fatalf("%s has size %d, and finds the fork %q", auditor, size, verdict)
	}
	w.mustCosign(auditor, log.Branch, 700)
}

func TestAnAuditorThatWasAwayTakesNoForkForItsBranch(t *testing.T) {
	for name, count := range map[string]int{"alone": 1, "with another": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := unpolledWorld(t, 4, 2*count+1)
				away, stayed := w.auditors[:count], w.auditors[count:]
				for _, name := range away {
					w.Crash(name)
				}
				fork := w.cosignThenFork(stayed[0], log)
				for _, name := range stayed {
					w.Crash(name)
				}
				for _, group := range [][]string{away, stayed} {
					for _, name := range group {
						w.Boot(name)
					}
					time.Sleep(30 * time.Second)
				}
				w.followsTheCosignedBranch(away[0], log, fork)
			})
		})
	}
}

func TestALogGetsItsFirstCosignatureAfterARestartThoughAnAuditorIsDead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorld(t, 4, 3)
		time.Sleep(10 * time.Second)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		w.Boot(w.auditors[0])
		w.Boot(w.auditors[1])
		w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(w.auditors[0], log.Branch, 500) })
	})
}

func TestAnEmptyDiskThatIsShortOfHoldersTakesNoForkForItsBranch(t *testing.T) {
	for name, answering := range map[string]int{"half answer": 2, "none answers": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := unpolledWorld(t, 4, 1)
				auditor := w.auditors[0]
				fork := w.cosignThenFork(auditor, log)
				back := time.Now().Add(30 * time.Second)
				w.Prepare = func(env *host.Env) {
					env.Net = walled{env.Net, func(to, method string) bool {
						return method == string(pledge.Get) && time.Now().Before(back) && slices.Contains(w.relays[answering:], to)
					}}
				}
				w.SetDisk(auditor, kv.NewMemory())
				w.Boot(auditor)
				time.Sleep(25 * time.Second)
				if size := w.logStatus(auditor).Size; answering > 0 && size != 500 {
					t.Errorf("with a pledge in hand, the branch has size %d", size)
				}
				time.Sleep(35 * time.Second)
				w.followsTheCosignedBranch(auditor, log, fork)
			})
		})
	}
}

// The fork's home, and so the way by which it comes first, depends on its size.
func TestAnAuditorThatWasCutOffTakesNoForkForItsBranch(t *testing.T) {
	for _, c := range []struct {
		auditor int
		size    int64
		away    time.Duration
	}{{0, 600, time.Minute}, {0, 602, time.Minute}, {2, 602, 6 * time.Minute}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := unpolledWorld(t, 4, 3)
				time.Sleep(10 * time.Second)
				subject, other := w.auditors[c.auditor], w.auditors[(c.auditor+1)%3]
				w.Net.Partition(func(from, to string) bool { return from == subject || to == subject })
				w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(other, log.Branch, 500) })
				fork := log.Fork("victim", 100).Sign(c.size)
				w.mustGive(w.relays[0], fork)
				time.Sleep(c.away)
				w.Net.Partition(nil)
				time.Sleep(time.Minute)
				w.followsTheCosignedBranch(subject, log, fork)
			})
		})
	}
}
