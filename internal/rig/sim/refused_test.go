package sim_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (w *world) mustAnswer(want int, auditor string, branch *simlog.Branch, old, size int64) {
	w.t.Helper()
	if code, named := w.call(auditor, branch, old, size); code != want {
		w.t.Fatalf("%s answers %d (size %d) to a call from %d to %d, not %d", auditor, code, named, old, size, want)
	}
	time.Sleep(3 * time.Second)
}

func TestNoAuditorCallsBothSidesOfAnUnprovenForkConsistent(t *testing.T) {
	for first := range 3 { // One of them is the victim's lead home.
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := unpolledWorldAtRest(t)
				w.Traffic(w.relays[:2], 60)
				forked, honest, fork := w.auditors[first], w.auditors[(first+1)%3], log.Fork("fork", 600)
				w.mustAnswer(http.StatusOK, honest, log.Branch, 0, 500)
				w.mustAnswer(http.StatusOK, forked, log.Branch, 500, 500)
				w.cutFromAuditors(forked)
				time.Sleep(20 * time.Second)
				var calling sync.WaitGroup
				calling.Go(func() { w.call(forked, fork, 500, 900) })
				calling.Go(func() { w.call(honest, log.Branch, 500, 700) })
				if calling.Wait(); w.logStatus(forked).Size != 900 || w.logStatus(honest).Size != 700 {
					t.Fatal("the auditors have not parted")
				}
				w.Net.Partition(nil)
				time.Sleep(30 * time.Second)
				w.mustGive(w.relays[0], fork.Sign(950))
				time.Sleep(30 * time.Second)
				w.call(forked, fork, 900, 950) // The auditor takes it, and asks for a proof from 700 too.
				time.Sleep(30 * time.Second)
				if size := w.logStatus(forked).Size; size != 950 {
					t.Fatalf("the forked auditor stands at size %d", size)
				}
				if w.Verdict(honest, w.Open(log.Sign(700).Note)) != api.Consistent {
					t.Error("the auditor has left the head that it cosigned")
				}
				w.holdRivals(log.Sign(700), fork.Sign(950), false)
			})
		})
	}
}

func TestARefusedProofIsComparedWithWhatComesLater(t *testing.T) {
	for name, c := range map[string]struct {
		tip, parting, forkSize, later int64
		refusedFrom                   []int64
		polled                        bool
	}{
		"one that passes the tip": {512, 600, 1500, 1100, []int64{400}, false},
		"a head's second":         {700, 720, 900, 1000, []int64{400, 650}, false},
		"a mirror that grows":     {1000, 1010, 1500, 1100, []int64{900}, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: c.tip})
				w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log, NoURL: !c.polled})
				w.BootAll()
				w.Within(time.Minute, "the tip is cosigned", func() bool { return w.cosign(w.auditors[0], log.Branch, c.tip) })
				time.Sleep(5 * time.Second)
				fork := log.Fork("fork", c.parting)
				for _, old := range c.refusedFrom {
					w.mustAnswer(http.StatusConflict, w.auditors[0], fork, old, c.forkSize)
				}
				w.Crash(w.auditors[0]) // The others must have the proofs.
				if c.polled {
					log.Grow(c.later - c.tip)
				} else {
					w.mustAnswer(http.StatusOK, w.auditors[1], log.Branch, c.tip, c.later)
				}
				w.Within(time.Minute, "the fork is reported", func() bool { return len(w.Forks(w.auditors[2])) > 0 })
			})
		})
	}
}

func TestAProofThatOneAuditorRefusedMovesNoOthersBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		honest, forked := w.auditors[0], w.auditors[1]
		w.cutFromAuditors(forked)
		time.Sleep(20 * time.Second)
		if !w.beginApart(map[bool]string{false: honest, true: forked},
			map[bool]*simlog.Branch{false: log.Branch, true: log.Fork("fork", 100)}, map[bool]int64{false: 500, true: 600}) {
			t.Fatal("the auditors have not begun at their first calls")
		}
		w.Net.Partition(nil)
		time.Sleep(30 * time.Second)
		w.mustAnswer(http.StatusConflict, forked, log.Fork("third", 550), 500, 900)
		time.Sleep(30 * time.Second)
		if size := w.logStatus(honest).Size; size != 500 {
			t.Errorf("the auditor has followed the proof to size %d", size)
		}
	})
}
