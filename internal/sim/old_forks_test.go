package sim_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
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

func TestOneClientsOldHeadsAreAllTakenUpToItsPart(t *testing.T) {
	for _, count := range []int{5, 32} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, heads, fork := withOldHeads(t, 4, count)
				for i, outcome := range w.Node(w.relays[0]).Relay.Admit(t.Context(), w.NewClient(), heads, 0) {
					if outcome.Status != api.Durable {
						t.Errorf("head %d was answered %q", i, outcome.Status)
					}
				}
				w.exposed(10*time.Second, fork)
			})
		})
	}
}

// A client that is told to retry takes those heads to its next relay.
func TestAForkBehindHundredsOfOldHeadsGetsOutThroughTheNextRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads, fork := withOldHeads(t, 4, 400)
		client := w.NewClient()
		for _, relay := range w.relays {
			var again []head.Head
			for i, outcome := range w.Node(relay).Relay.Admit(t.Context(), client, heads, 0) {
				if outcome.Status != api.Durable {
					again = append(again, heads[i])
				}
			}
			heads = again
		}
		if len(heads) > 0 {
			t.Errorf("no relay took %d of the heads", len(heads))
		}
		t.Log("exposed after", w.exposed(time.Minute, fork))
	})
}

func TestTheThrottleDoesNotTellWhereAnOldHeadIsPending(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e7})
		w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		var probes []head.Head
		for i := range int64(400) {
			probes = append(probes, w.Open(log.Sign(1000*(i+1)).Note))
		}
		w.giveAll(w.relays[0], probes[:1])
		time.Sleep(time.Minute) // The throttle refills, and with no crowd the head stays pending.
		pending, unseen := w.giveAll(w.relays[0], probes), w.giveAll(w.relays[1], probes)
		if pending[api.Durable] != unseen[api.Durable] || unseen[api.Retry] == 0 {
			t.Errorf("the answers were %v where the head is pending, and %v elsewhere", pending, unseen)
		}
	})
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
