package heartbeat

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
)

const door = "relay-0"

var page = Key{'p'}

// testNet is a ring of heartbeats. Each relay begins with the page.
type testNet struct {
	*hosttest.Cluster
	t     *testing.T
	calls atomic.Int64 // from the door

	mu      sync.Mutex
	beats   map[string]*Heartbeat
	stalled map[string]bool
}

func simulate(t *testing.T, relays, zones int, test func(*testNet)) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		n := &testNet{Cluster: hosttest.New(t, relays, 1), t: t, beats: map[string]*Heartbeat{}, stalled: map[string]bool{}}
		n.Net.Delay = 40 * time.Millisecond
		n.Net.Tap = func(from, _, _ string, _ []byte) {
			if from == door {
				n.calls.Add(1)
			}
		}
		if zones > 0 {
			n.Amend(func(spec *directory.Spec) {
				for i := range spec.Nodes {
					spec.Nodes[i].Zone = fmt.Sprint("zone-", i%zones)
				}
			})
		}
		for _, node := range n.Directory().Relays() {
			n.start(node.Name).Vouch(page)
		}
		test(n)
	})
}

func (n *testNet) start(name string) (h *Heartbeat) {
	n.Start(name, func(env host.Env) func(context.Context) {
		h = New(env, func() bool {
			n.mu.Lock()
			defer n.mu.Unlock()
			return n.stalled[name]
		})
		return h.Run
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	n.beats[name] = h
	return h
}

func (n *testNet) of(name string) *Heartbeat {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.beats[name]
}

func (n *testNet) ring() (names []string) {
	for _, node := range n.Directory().After(door, directory.Relay) {
		names = append(names, node.Name)
	}
	return names
}

// serveClients brings the door so many hand-ins a second from now on, and waits until it beats.
func (n *testNet) serveClients(perSecond time.Duration) {
	h := n.of(door)
	go func() {
		for clock.Sleep(n.t.Context(), time.Second/perSecond) {
			h.NoteHandIn()
		}
	}()
	time.Sleep(5 * Period)
}

// always fails the test unless the door has spare copies of the page, or lacks them, throughout a time.
func (n *testNet) always(want bool, span time.Duration) {
	n.t.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(10 * time.Millisecond) {
		if n.of(door).HasSpareCopies(page) != want {
			n.t.Fatalf("after %v, the door has spare copies: %v", time.Since(began), !want)
		}
	}
}

func (n *testNet) confirms(key Key) bool { return n.of(door).Ask().Confirms(n.t.Context(), key) }

func (n *testNet) silence(names ...string) {
	n.Net.Partition(func(a, b string) bool { return slices.Contains(names, a) || slices.Contains(names, b) })
}

func TestARelayWithClientsAsksOnceASecondHoweverManyTheyAre(t *testing.T) {
	for _, rate := range []time.Duration{4, 40, 1000} {
		simulate(t, 40, 0, func(n *testNet) {
			n.serveClients(rate)
			n.calls.Store(0)
			if n.always(true, 10*Period); n.calls.Load() > 10*7 {
				t.Errorf("%d hand-ins a second take %d calls in ten seconds", rate, n.calls.Load())
			}
		})
	}
}

func TestARelayWithoutClientsCallsNobody(t *testing.T) {
	simulate(t, 12, 0, func(n *testNet) {
		if time.Sleep(time.Hour); n.calls.Load() != 0 {
			t.Errorf("%d calls", n.calls.Load())
		}
		if n.of(door).HasSpareCopies(page) || !n.confirms(page) {
			t.Error("its first client is not served by a round of its own")
		}
	})
}

func TestTheMarginIsTwoMoreNeighboursThanAreNeeded(t *testing.T) {
	const needed = 4 // among 40 relays
	for holders := needed - 1; holders <= needed+2; holders++ {
		simulate(t, 40, 0, func(n *testNet) {
			for _, name := range n.ring()[holders:] {
				n.of(name).Withdraw(page)
			}
			n.serveClients(10)
			if n.always(holders == needed+2, 3*Period); n.confirms(page) != (holders >= needed) {
				t.Errorf("with %d holders, a round confirms it: %v", holders, holders < needed)
			}
		})
	}
}

func TestASilentLossIsCountedForTwoSecondsAtMost(t *testing.T) {
	for name, lose := range map[string]func(*testNet, []string){
		"cut off": func(n *testNet, names []string) { n.silence(names...) },
		"withdrawn": func(n *testNet, names []string) {
			for _, name := range names {
				n.of(name).Withdraw(page)
			}
		},
		"stalled": func(n *testNet, names []string) {
			n.mu.Lock()
			defer n.mu.Unlock()
			for _, name := range names {
				n.stalled[name] = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for offset := time.Duration(0); offset < Period; offset += Period / 10 {
				simulate(t, 12, 0, func(n *testNet) {
					n.serveClients(10)
					n.always(true, Period+offset)
					lose(n, n.ring()[2:])
					time.Sleep(wordLife)
					if n.always(false, time.Minute); n.confirms(page) || n.of(door).HasCopies(page) {
						t.Error("two neighbours confirm it, though one may lie")
					}
				})
			}
		})
	}
}

func TestAClosedConnectionVoidsAWordAtOnce(t *testing.T) {
	simulate(t, 5, 0, func(n *testNet) {
		n.serveClients(10)
		n.always(true, Period)
		n.Crash(n.ring()[0])
		n.always(false, Period)
	})
}

func TestARelayThatAnEditionDropsCountsNoLonger(t *testing.T) {
	simulate(t, 5, 0, func(n *testNet) {
		n.serveClients(10)
		n.always(true, Period)
		dropped := n.ring()[0]
		next := n.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(node directory.Node) bool { return node.Name == dropped })
		})
		if err := n.of(door).env.Directory.Offer(next.Bytes()); err != nil {
			t.Fatal(err)
		}
		n.always(false, Period)
	})
}

// The calls are still open when the round ends, so nothing else has voided the old words.
func TestCustodyFreesNothingOnWordsFromBeforeAFailedRound(t *testing.T) {
	simulate(t, 3, 0, func(n *testNet) {
		if !n.confirms(page) || !n.of(door).HasCopies(page) {
			t.Fatal("it has no copies to begin with")
		}
		n.silence(n.ring()...)
		if n.confirms(page) || n.of(door).HasCopies(page) {
			t.Error("silent neighbours still count")
		}
	})
}

func TestAWordsAgeCountsFromItsQuestion(t *testing.T) {
	simulate(t, 5, 0, func(n *testNet) {
		n.Net.Delay = wordLife/2 + time.Millisecond
		n.serveClients(10)
		if n.always(false, time.Minute); len(n.of(door).Holders(page)) != 4 {
			t.Error("no answer has come, so the test shows nothing")
		}
	})
}

func TestAWordThatWasAskedForBeforeTheHandInConfirmsNothing(t *testing.T) {
	simulate(t, 3, 0, func(n *testNet) {
		n.of(door).Ask()
		time.Sleep(n.Net.Delay * 3 / 2) // The answers are on their way back.
		n.of(n.ring()[0]).Withdraw(page)
		if n.confirms(page) {
			t.Error("it is confirmed")
		}
	})
}

func TestWhatTheRelayItselfLacksHasNoCopies(t *testing.T) {
	simulate(t, 12, 0, func(n *testNet) {
		n.serveClients(10)
		n.of(door).Withdraw(page)
		if n.always(false, Period); n.confirms(page) {
			t.Error("it is confirmed")
		}
	})
}

func TestTheDoorGoesOnPastDeadNeighbours(t *testing.T) {
	simulate(t, 40, 0, func(n *testNet) {
		n.serveClients(10)
		n.silence(n.ring()[0])
		n.always(true, time.Minute)
		n.silence(n.ring()[:9]...)
		if !n.confirms(page) {
			t.Error("a round does not pass them")
		}
		time.Sleep(2 * Period)
		n.always(true, 20*Period)
	})
}

func TestTheDoorGoesOnPastNeighboursWithSmallDisks(t *testing.T) {
	simulate(t, 40, 0, func(n *testNet) {
		for _, name := range n.ring()[:5] {
			n.of(name).Withdraw(page)
		}
		for _, name := range append(n.ring()[5:], door) {
			for i := range 100 {
				n.of(name).Vouch(Key{byte(i), 1})
			}
		}
		n.serveClients(10)
		n.always(true, 10*Period)
	})
}

func TestCopiesInTheRelaysOwnZoneAreNotEnough(t *testing.T) {
	simulate(t, 60, 3, func(n *testNet) {
		n.serveClients(10)
		n.always(true, Period)
		self, _ := n.Directory().Node(door)
		outside := slices.DeleteFunc(n.ring(), func(name string) bool {
			node, _ := n.Directory().Node(name)
			return node.Zone == self.Zone
		})
		for _, name := range outside[2:] { // Both of the others may lie.
			n.of(name).Withdraw(page)
		}
		n.of(door).Widen(MostAsked)
		time.Sleep(wordLife)
		if n.always(false, 10*Period); n.confirms(page) {
			t.Error("it is confirmed")
		}
	})
}

func TestTheDoorGoesOnWithoutAZone(t *testing.T) {
	simulate(t, 60, 3, func(n *testNet) {
		n.serveClients(10)
		self, _ := n.Directory().Node(door)
		lost := "zone-0"
		if self.Zone == lost {
			lost = "zone-1"
		}
		n.silence(slices.DeleteFunc(n.ring(), func(name string) bool {
			node, _ := n.Directory().Node(name)
			return node.Zone != lost
		})...)
		time.Sleep(3 * Period)
		n.always(true, 20*Period)
	})
}

func TestARestartedRelayKnowsOfTheTargetsPagesAndHeadsWithinSeconds(t *testing.T) {
	simulate(t, 8, 0, func(n *testNet) {
		for _, name := range append(n.ring(), door) {
			for i := range 30_000 {
				n.of(name).Vouch(Key{byte(i), byte(i >> 8), 1})
			}
		}
		n.serveClients(10)
		time.Sleep(2 * time.Second)
		n.always(true, Period) // The page is the oldest key.
	})
}

func TestANeighbourThatVouchesWithoutEndTakesBoundedMemory(t *testing.T) {
	simulate(t, 12, 0, func(n *testNet) {
		var count atomic.Uint32
		Beat.Handle(n.of(n.ring()[0]).env.Mux, func(context.Context, string, Question) (a Answer, _ error) {
			for range keysPerAnswer {
				i := count.Add(1)
				a.Vouched, a.More = append(a.Vouched, Key{byte(i), byte(i >> 8), byte(i >> 16), 1}), true
			}
			return a, nil
		})
		n.serveClients(10)
		h := n.of(door)
		for range 60 {
			n.always(true, Period)
			h.mu.RLock()
			if keys := len(h.holders.byKey); keys > MaxKeys+1 {
				t.Errorf("the door remembers %d keys", keys)
			}
			h.mu.RUnlock()
		}
		if count.Load() < MaxKeys {
			t.Error("the liar sent too few to show anything")
		}
	})
}

func TestARelayLearnsThatItsNeighbourIsBusy(t *testing.T) {
	simulate(t, 12, 0, func(n *testNet) {
		n.serveClients(4 * busyRate)
		if n.of(n.ring()[0]).HighestLoad() != Busy || n.of(n.ring()[10]).HighestLoad() == Busy {
			t.Error("it is not the relays that it counts on which know")
		}
	})
}
