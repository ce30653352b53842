package heartbeat

import (
	"context"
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
