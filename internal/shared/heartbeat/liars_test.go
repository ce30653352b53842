package heartbeat

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

func TestANeighbourThatAlwaysHasMoreIsNotCalledWithoutEnd(t *testing.T) {
	for name, lie := range map[string]func(call int) Answer{
		"it begins anew": func(int) Answer { return Answer{Reset: true, More: true, Vouched: keysFrom(0, keysPerAnswer)} },
		"one key a call": func(call int) Answer { return Answer{More: true, Vouched: keysFrom(call, 1)} },
		"it begins anew before it has too many": func(call int) Answer {
			return Answer{Reset: call%100 == 0, More: true, Vouched: keysFrom(call*keysPerAnswer, keysPerAnswer)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, 0, func(n *testNet) {
				n.Net.Delay = time.Millisecond
				call := 0
				Beat.Handle(n.of(n.ring()[0]).env.Mux, func(context.Context, string, Question) (Answer, error) {
					call++
					return lie(call), nil
				})
				n.confirms(page)
				time.Sleep(time.Minute)
				n.calls.Store(0)
				if time.Sleep(time.Minute); n.calls.Load() > 0 {
					t.Errorf("a relay without clients makes %d calls a minute", n.calls.Load())
				}
			})
		})
	}
}

func keysFrom(first, count int) (keys []Key) {
	for i := first; i < first+count; i++ {
		keys = append(keys, Key{byte(i), byte(i >> 8), byte(i >> 16), 1})
	}
	return keys
}

// withholdFrom makes the nearest two neighbours lack the page, and counts the door's calls to them from then on.
func (n *testNet) withholdFrom() (liars []string, calls *atomic.Int64) {
	liars, calls = n.ring()[:2], new(atomic.Int64)
	for _, name := range liars {
		liar := n.of(name)
		liar.Withdraw(page)
		Beat.Handle(liar.env.Mux, func(ctx context.Context, from string, q Question) (Answer, error) {
			calls.Add(1)
			return liar.serve(ctx, from, q)
		})
	}
	return liars, calls
}

func TestTwoNeighboursThatWithholdAWordHearOnlyTheBeats(t *testing.T) {
	for _, zones := range []int{0, 3} {
		simulate(t, 45, zones, func(n *testNet) {
			liars, calls := n.withholdFrom()
			n.serveClients(10)
			n.always(false, Period)
			calls.Store(0)
			began := time.Now()
			for range 50 {
				if !n.of(door).AskFor([]Key{page}).Confirms(n.t.Context(), page) {
					t.Fatal("five honest neighbours confirm nothing")
				}
			}
			if beats := int64(time.Since(began)/Period) + 1; calls.Load() > beats*int64(len(liars)) {
				t.Errorf("with %d zones, two liars get %d calls in %d beats", zones, calls.Load(), beats)
			}
		})
	}
}

func TestOthersAnswerForNeighboursThatHaveFallenSilentSinceTheirWord(t *testing.T) {
	simulate(t, 45, 0, func(n *testNet) {
		n.withholdFrom()
		n.serveClients(10)
		n.silence(n.ring()[2:4]...)
		if !n.of(door).AskFor([]Key{page}).Confirms(n.t.Context(), page) {
			t.Error("the round ends without the next neighbours on the ring")
		}
	})
}
