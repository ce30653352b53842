package feed

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
)

func TestAnAuditorsStreamsWaitOnlyForTheKeysThatTheyShare(t *testing.T) {
	checkStreams(t, true, 2*time.Second)
}

func TestARelaysStreamsTakeTurns(t *testing.T) { checkStreams(t, false, 4*time.Second) }

// checkStreams has five streams bring three keys, in simulated time. The first copy of one is forged.
func checkStreams(t *testing.T, thorough bool, want time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		var f *Feed
		var mu sync.Mutex
		checks := map[Key]int{}
		slowSink := func(d Delivery) error {
			time.Sleep(time.Second)
			mu.Lock()
			defer mu.Unlock()
			for _, e := range d.Entries {
				if checks[e.Key]++; d.From == "relay-1" {
					return errors.New("forged")
				}
				f.Append([]Addition{{Entry: e}})
			}
			return nil
		}
		hosttest.New(t, 6, 0).Start("relay-0", func(env host.Env) func(context.Context) {
			f = New(env, Options{Sink: slowSink, Thorough: thorough})
			return nil
		})
		shared, began := Key{1}, time.Now()
		var streams sync.WaitGroup
		for from, key := range []Key{1: shared, 2: shared, 3: shared, 4: {4}, 5: {5}}[1:] {
			streams.Go(func() { _ = f.deliverLive(liveDelivery("relay-"+string(rune('1'+from)), []Entry{{Key: key}})) })
			time.Sleep(time.Millisecond)
		}
		streams.Wait()
		if took := time.Since(began); (took-want).Abs() > 100*time.Millisecond || f.lacks(shared) || checks[shared] != 2 {
			t.Errorf("took %v, want %v; the shared key was checked %d times, want once forged and once kept", took, want, checks[shared])
		}
	})
}
