package custody

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
)

// waitingRoom is the first of 24 relays, whose heads wait for their receipts. It counts what that costs.
type waitingRoom struct {
	*world
	// delay is how long the relay in a place of the ring takes over each call.
	delay atomic.Pointer[func(place int) time.Duration]
	// resealed counts the bytes of epochs' parcels that custodians get.
	resealed atomic.Int64
}

const usualLease = 12 * time.Second

func inWaitingRoom(t *testing.T, story func(*waitingRoom)) {
	simulateLease(t, 24, usualLease, func(w *world) {
		room := &waitingRoom{world: w}
		for place, name := range w.ring(first) {
			vault := w.relay(name).vault
			dawdle := func(ctx context.Context, from string) {
				if delay := room.delay.Load(); delay != nil && from == first {
					clock.Sleep(ctx, (*delay)(place))
				}
			}
			Store.Handle(vault.env.Mux, func(ctx context.Context, from string, request StoreRequest) (StoreReply, error) {
				if from == first && request.Reseal && len(request.Parcel) > 2*minContents {
					room.resealed.Add(int64(len(request.Parcel)))
				}
				dawdle(ctx, from)
				return vault.serveStore(ctx, from, request)
			})
			Lease.Handle(vault.env.Mux, func(ctx context.Context, from string, request LeaseRequest) (LeaseReply, error) {
				dawdle(ctx, from)
				return vault.serveLease(ctx, from, request)
			})
		}
		w.crash(first)
		w.fate = func(head.ID) (mixed, receipted bool) { return true, false }
		w.start(first)
		time.Sleep(2 * usualLease)
		story(room)
	})
}

// bring hands in five heads ten times a second. It returns them all, and those that were acknowledged.
func (w *waitingRoom) bring(lasting time.Duration) (all, acknowledged []head.Head) {
	var mu sync.Mutex
	var clients sync.WaitGroup
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		heads := w.newHeads(5)
		all = append(all, heads...)
		clients.Go(func() {
			if w.handIn(w.relay(first), heads) == nil {
				mu.Lock()
				defer mu.Unlock()
				acknowledged = append(acknowledged, heads...)
			}
		})
	}
	clients.Wait()
	return all, acknowledged
}

// timesResealed is how often each custodian has got these heads from epochs.
func (w *waitingRoom) timesResealed(heads []head.Head) float64 {
	return float64(w.resealed.Load()) / float64(len(heads)*entrySize(heads[0].Bytes())*w.sizes().Custodians)
}

// inTurn makes a third of the relays slow, and others every few seconds.
func inTurn(slowBy, turn time.Duration) func(int) time.Duration {
	return func(place int) time.Duration {
		if (int64(place)+time.Now().UnixNano()/int64(turn))%3 == 0 {
			return slowBy
		}
		return 0
	}
}

func between(least, most time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return least + rand.N(most-least+1) }
}

// Each head moves once from its client's small parcel into a large one. Slow custodians must add little to that.
func TestSlowCustodiansNeitherMoveABacklogNorStopAcknowledgements(t *testing.T) {
	for name, c := range map[string]struct {
		delay func(place int) time.Duration
		// acknowledged is the least share of hand-ins. No client waits for over 5 s.
		acknowledged float64
	}{
		"a third take 6 s, in turn": {inTurn(6*time.Second, 7*time.Second), 0.99},
		"all take 1 s":              {between(time.Second, time.Second), 0.95},
		"all take 1 to 3 s":         {between(time.Second, 3*time.Second), 0.8},
		"all take 6 s":              {between(6*time.Second, 6*time.Second), 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWaitingRoom(t, func(w *waitingRoom) {
				early, _ := w.bring(30 * time.Second)
				w.delay.Store(&c.delay)
				late, acknowledged := w.bring(90 * time.Second)
				w.delay.Store(nil)
				time.Sleep(2 * usualLease)
				times, share := w.timesResealed(slices.Concat(early, late)), float64(len(acknowledged))/float64(len(late))
				t.Logf("each head was resealed %.1f times, and %.0f%% were acknowledged", times, 100*share)
				if times > 4 || share < c.acknowledged {
					w.t.Errorf("want at most 4 times, and at least %.0f%%", 100*c.acknowledged)
				}
				w.checkPendingAt(early, first)
				w.wipe(first)
				time.Sleep(2 * usualLease)
				w.checkNotLost(slices.Concat(early, acknowledged))
			})
		})
	}
}
