package sim_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/entry"
)

// untilHeld hands in a fork, and returns the time until any auditor holds it.
func (w *world) untilHeld(relay string, fork head.Head) time.Duration {
	began, key := time.Now(), entry.HeadKey(fork)
	go w.HandIn(relay, w.NewClient(), fork)
	for !slices.ContainsFunc(w.auditors, func(name string) bool { _, held := w.Node(name).Auditor.Judge.Feed.Get(key); return held }) {
		if time.Since(began) > time.Minute {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	return time.Since(began)
}

// The road is as in a mature network: busy enough never to rest, but few heads share a link. Two liars swallow what they should carry.
func TestOnASparseRoadForksAreSoonHeldAlsoThoseAheadOfTheLog(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		const forksOfShape = 100
		w, log := oldWorld(t, 40, 24, simlog.Tiles)
		w.Net.Delay = 40 * time.Millisecond
		w.BootAll()
		honest, busy := w.relays[2:], w.relays[10:16]
		w.TwoFaced(w.relays[0])
		w.TwoFaced(w.relays[1])
		go func() {
			for size := int64(1_000_001); clock.Sleep(t.Context(), 5*time.Millisecond); size += 257 {
				go w.HandIn(busy[rand.IntN(len(busy))], sim.Client(int(size)), w.Open(signOld(log.Branch, size).Note))
				w.Crowd(busy[rand.IntN(len(busy))], 3)
			}
		}()
		time.Sleep(10 * time.Second)
		var old, larger [forksOfShape]time.Duration
		var waiting sync.WaitGroup
		for i := range int64(forksOfShape) {
			relay := [][]string{busy, honest}[i%2]
			waiting.Go(func() { old[i] = w.untilHeld(relay[rand.IntN(len(relay))], w.Open(oldFork(log, 70_001+3001*i).Note)) })
			waiting.Go(func() {
				larger[i] = w.untilHeld(relay[rand.IntN(len(relay))], w.Open(oldFork(log, firstSize+1000+300*i).Note))
			})
			time.Sleep(230 * time.Millisecond)
		}
		waiting.Wait()
		for shape, times := range map[string][]time.Duration{"old": old[:], "larger": larger[:]} {
			slices.Sort(times)
			t.Logf("%s: half %v, 90%% %v, 97%% %v, last %v", shape, times[forksOfShape/2], times[forksOfShape*9/10], times[forksOfShape*97/100], times[forksOfShape-1])
			if times[forksOfShape/2] > 1250*time.Millisecond || times[forksOfShape-1] > 10*time.Second {
				t.Errorf("the %s forks are held too late", shape)
			}
		}
	})
}
