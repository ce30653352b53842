package sim_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// withOldHeads starts a network, and returns heads from long before it, the last of which is a fork.
func withOldHeads(t *testing.T, relays, count int) (w *world, heads []head.Head, fork simlog.Head) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e7})
	w = newWorld(t, relays, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
	for i := range int64(count - 1) {
		heads = append(heads, w.Open(log.Sign(1000*(i+1)).Note))
	}
	fork = log.Fork("victim", 5e6).Sign(5e6 + 7)
	return w, append(heads, w.Open(fork.Note)), fork
}

func TestAForkBehindItsOwnClientsOldHeadsGetsOut(t *testing.T) {
	for _, count := range []int{5, 32, 200, 400} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, heads, fork := withOldHeads(t, 4, count)
				for i, result := range w.HandInAll(w.relays[0], w.NewClient(), heads...) {
					if result.Status != api.Durable {
						t.Errorf("head %d was answered %q", i, result.Status)
					}
				}
				w.exposed(10*time.Second, fork)
			})
		})
	}
}

func TestRepeatsOfAnOldHeadLeaveRoomForAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads, fork := withOldHeads(t, 4, 2)
		var clients sync.WaitGroup
		for range 1000 {
			clients.Go(func() { w.HandIn(w.relays[0], w.NewClient(), heads[0]) })
		}
		clients.Wait()
		w.give(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
	})
}
