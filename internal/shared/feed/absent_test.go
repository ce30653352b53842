package feed

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// counts is true of a relay that takes so many relays for present.
func counts(want int) func(*Feed) bool {
	return func(f *Feed) bool {
		d := f.env.Directory.Get()
		places := make([]uint16, len(d.Relays()))
		for i := range places {
			places[i] = uint16(i)
		}
		return f.Present(d, places, -1, time.Time{}) == want
	}
}

func TestEveryRelayLearnsWhoIsAbsent(t *testing.T) {
	simulate(t, 10, 6, func(n *testNet) {
		const spreading, silence = 30 * time.Second, 40 * time.Second
		n.boot()
		n.await("counting all", spreading, n.relays, counts(10))
		n.Crash(relay(9))
		left := n.relays[:9]
		n.await("missing the dead one", silence, left, counts(9))
		n.feed(relay(0)).LackPagesUntil(time.Now().Add(time.Hour))
		n.await("missing the one without pages", spreading, left, counts(8))
		for _, name := range left {
			n.feed(name).Returned().Wait(n.t.Context(), time.Millisecond)
		}
		n.feed(relay(0)).LackPagesUntil(time.Now())
		n.await("told of its return", spreading, left, func(f *Feed) bool { return counts(9)(f) && len(f.Returned()) > 0 })
		for _, name := range n.auditors {
			n.Crash(name)
		}
		n.await("counting none without auditors", silence, left, counts(0))
	})
}

// overheard shows each request and reply.
type overheard struct {
	peer.Network
	see func(message []byte)
}

func (o overheard) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	o.see(request)
	reply, err := o.Network.Call(ctx, to, method, request)
	o.see(reply)
	return reply, err
}

func TestPollsHaveTheAbsentOnlyWhenTheyChange(t *testing.T) {
	simulate(t, 6, 3, func(n *testNet) {
		var lists, sums atomic.Int64
		count := func(message []byte) {
			lists.Add(int64(bytes.Count(message, peer.Encode("Absent"))))
			sums.Add(int64(bytes.Count(message, peer.Encode("AbsentSum"))))
		}
		n.adapt = func(env *host.Env) { env.Net = overheard{env.Net, count} }
		n.boot()
		time.Sleep(30 * time.Second)
		lists.Store(0)
		sums.Store(0)
		if time.Sleep(time.Minute); lists.Load()+sums.Load() > 0 {
			t.Errorf("with nobody absent, polls had %d lists and %d sums", lists.Load(), sums.Load())
		}
		n.Crash(relay(5))
		if time.Sleep(2 * time.Minute); lists.Load() != 5*steadyAuditors {
			t.Errorf("one loss took %d lists, want one on each link", lists.Load())
		}
	})
}
