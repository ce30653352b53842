package intake

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/visitor"
)

func TestShedHeadReachesTheBackendAllTheSame(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var admitted sync.Map
		backend := newFakeBackend()
		backend.outcome = func(ctx context.Context, h head.Head) Outcome {
			admitted.Store(string(h.Bytes()), true)
			<-ctx.Done()
			return Outcome{Status: api.Retry}
		}
		d, common, fork := startDesk(t, backend), note(1), note(2)
		var clients sync.WaitGroup
		defer clients.Wait()
		for n := range 20 * inFlightPlaces {
			clients.Go(func() { d.statusOf(client(n), common) })
		}
		synctest.Wait()
		d.statusOf(client(1), fork)
		d.statusOf(client(2), forged(3))
		if _, early := admitted.Load(string(fork)); early {
			t.Fatal("the head was not shed")
		}

		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		d.readLeftovers(ctx)
		_, hasFork := admitted.Load(string(fork))
		if _, hasForged := admitted.Load(string(forged(3))); !hasFork || hasForged {
			t.Errorf("the backend got the valid head: %v, and the forged one: %v", hasFork, hasForged)
		}
	})
}

func TestLeftoversAreBounded(t *testing.T) {
	l := newLeftovers()
	for n := range 3 * maxLeftovers {
		raw := bytes.Repeat(client(n).AsSlice(), 1+n%500)
		l.add(client(n), &item{raw: raw, spelling: spellingOf(checkpoints, raw)})
	}
	if len(l.heads) > maxLeftovers || len(l.kept) != len(l.heads) || l.bytes > maxLeftoverBytes {
		t.Errorf("%d heads, %d spellings and %d bytes are kept", len(l.heads), len(l.kept), l.bytes)
	}
}

func TestFlooderWithANewConnectionEachTimeGets429(t *testing.T) {
	d, bad := startDesk(t, newFakeBackend()), bytes.Repeat([]byte("junk\n\n"), api.MaxHeads)
	for range 3 * floodBurst / api.MaxHeads {
		x := &exchange{client: client(1), from: visitor.Of(client(1)), body: bad}
		if d.pollinate(t.Context(), x, false); x.status == 429 {
			return
		}
	}
	t.Error("the flood was never refused")
}

func TestTwentyFloodersCannotPushOutALeftover(t *testing.T) {
	for _, size := range []int{200, 16_000} {
		l, sent := newLeftovers(), 0
		send := func(from int) spelling {
			sent++
			raw := append(make([]byte, size), client(sent).AsSlice()...)
			l.add(client(from), &item{raw: raw, spelling: spellingOf(checkpoints, raw)})
			return spellingOf(checkpoints, raw)
		}
		flood := func() {
			for n := range 10 * min(maxLeftovers, maxLeftoverBytes/size) {
				send(n % 20)
			}
		}
		flood()
		fork := send(100)
		if flood(); !l.kept[fork] {
			t.Errorf("a flood of %d-byte heads pushed out another client's head", size)
		}
		if l.take(maxLeftovers); len(l.places) != 0 {
			t.Errorf("%d clients hold places in an empty store", len(l.places))
		}
	}
}
