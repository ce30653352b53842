package feed

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

const (
	// confirmTime is ample for a round, and for the rest of a neighbour's list.
	confirmTime = 4 * time.Second
	// severalAnswers is more keys than one answer has.
	severalAnswers = 3000
)

func TestARoundSeesEachKindOfLossAtOnce(t *testing.T) {
	for name, lose := range map[string]func(*testNet, Key){
		"dead":         func(n *testNet, _ Key) { n.Crash(relay(1)) },
		"wiped":        func(n *testNet, _ Key) { n.wipe(relay(1)) },
		"dropped":      func(n *testNet, key Key) { n.feed(relay(1)).Remove(&kv.Batch{}, key) },
		"dropped here": func(n *testNet, key Key) { n.feed(relay(0)).Remove(&kv.Batch{}, key) },
		"dropped long ago": func(n *testNet, key Key) {
			keys := append([]Key{key}, n.keepEverywhere("more", 10_000)...)
			n.feed(relay(1)).Remove(&kv.Batch{}, keys...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(n *testNet) {
				n.boot()
				key, f := n.keepEverywhere("head", 1)[0], n.feed(relay(0))
				n.await("confirmed", confirmTime, n.relays[:1], confirms(key))
				lose(n, key)
				if confirms(key)(f) || f.Heartbeat.HasCopies(key.Short()) {
					t.Errorf("it is confirmed, or custody may free it: %v", f.Heartbeat.HasCopies(key.Short()))
				}
			})
		})
	}
}

func TestADropVoidsNoOtherEntry(t *testing.T) {
	simulate(t, 3, 1, func(n *testNet) {
		n.boot()
		keys := n.keepEverywhere("head", severalAnswers)
		n.await("confirmed", 10*time.Second, n.relays[:1], confirms(keys[1]))
		if n.feed(relay(1)).Remove(&kv.Batch{}, keys[0]); !confirms(keys[1])(n.feed(relay(0))) {
			t.Error("it is no longer confirmed")
		}
	})
}

func TestEntriesAreConfirmedAgainAfterANeighboursRestart(t *testing.T) {
	simulate(t, 3, 1, func(n *testNet) {
		n.boot()
		keys := n.keepEverywhere("head", severalAnswers)
		for range 2 {
			n.await("the oldest is confirmed", 10*time.Second, n.relays[:1], confirms(keys[0]))
			if n.start(relay(1)); !confirms(keys[len(keys)-1])(n.feed(relay(0))) {
				t.Error("the newest is not confirmed at once")
			}
		}
	})
}

func TestARoundPassesSilentNeighbours(t *testing.T) {
	simulate(t, 6, 1, func(n *testNet) {
		n.boot()
		key, f := n.keepEverywhere("head", 1)[0], n.feed(relay(0))
		n.await("confirmed", confirmTime, n.relays[:1], confirms(key))
		nearest := names(n.Directory().After(relay(0), directory.Relay))
		n.Net.Partition(func(a, b string) bool {
			return a == nearest[0] || a == nearest[1] || b == nearest[0] || b == nearest[1]
		})
		for _, limit := range []time.Duration{800 * time.Millisecond, 100 * time.Millisecond} {
			if began := time.Now(); !confirms(key)(f) || time.Since(began) > limit {
				t.Errorf("it is not confirmed within %v", limit)
			}
		}
	})
}

func confirms(key Key) func(*Feed) bool {
	return func(f *Feed) bool { return f.Heartbeat.Ask().Confirms(context.Background(), key.Short()) }
}

// keepEverywhere gives each relay entries that are in no block, so that none gets them back.
func (n *testNet) keepEverywhere(name string, count int) (keys []Key) {
	var additions []Addition
	for i := range count {
		e := makeEntry(kindHead, fmt.Sprint(name, i))
		keys, additions = append(keys, e.Key), append(additions, Addition{Entry: e, Marks: Settled})
	}
	for _, name := range n.relays {
		n.feed(name).Append(additions)
	}
	return keys
}

func TestARoundThatWaitsForAnOpenCallHasTimeForItsOwn(t *testing.T) {
	simulate(t, 3, 1, func(n *testNet) {
		n.Net.Delay = 500 * time.Millisecond
		n.boot()
		key, f := n.keepEverywhere("head", 1)[0], n.feed(relay(0))
		n.await("confirmed", time.Minute, n.relays[:1], confirms(key))
		f.Heartbeat.Ask()
		if time.Sleep(100 * time.Millisecond); !confirms(key)(f) {
			t.Error("it is not confirmed, though each neighbour answers in a second")
		}
	})
}

func TestOldEntriesAreConfirmedOnceAWipedNeighbourHasThemAgain(t *testing.T) {
	simulate(t, 3, 1, func(n *testNet) {
		n.boot()
		keys := n.keepEverywhere("head", 128)
		n.wipe(relay(1))
		for range 10 {
			if time.Sleep(2 * time.Second); confirms(keys[0])(n.feed(relay(0))) {
				t.Fatal("it is confirmed without the neighbour")
			}
		}
		n.keepEverywhere("head", 128)
		n.await("the oldest is confirmed", time.Minute, n.relays[:1], confirms(keys[0]))
	})
}

// handInEvery begins rounds at a steady pace, as independent clients do. It returns the calls that a second of that takes, and the longest wait.
func (n *testNet) handInEvery(gap time.Duration) (callsPerSecond int, longest time.Duration) {
	const span = 10 * time.Second
	n.boot()
	key, f := n.keepEverywhere("head", 1)[0], n.feed(relay(0))
	n.await("confirmed", confirmTime, n.relays[:1], confirms(key))
	var handIns sync.WaitGroup
	for range 2 { // The first span uses up the burst.
		n.mu.Lock()
		clear(n.calls)
		n.mu.Unlock()
		for range span / gap {
			handIns.Go(func() {
				began := time.Now()
				if !confirms(key)(f) {
					n.t.Error("a hand-in is not confirmed")
				}
				n.mu.Lock()
				defer n.mu.Unlock()
				longest = max(longest, time.Since(began))
			})
			time.Sleep(gap)
		}
		handIns.Wait()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.calls[string(heartbeat.Beat)] / int(span.Seconds()), longest
}

func TestManyHandInsDoNotPileUpBehindARound(t *testing.T) {
	simulate(t, 3, 1, func(n *testNet) {
		if calls, longest := n.handInEvery(time.Millisecond); calls > 2*55 || longest > 30*time.Millisecond {
			t.Errorf("1,000 hand-ins a second take %d calls to two neighbours, and one waits %v", calls, longest)
		}
	})
}
