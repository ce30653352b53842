package intake

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"testing"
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
		backend.outcome = func(_ context.Context, h head.Head) Outcome {
			admitted.Store(string(h.Bytes()), true)
			return Outcome{Status: api.Retry}
		}
		d, common, fork := startDesk(t, backend), note(1), note(2)
		d.gate.places.free = 0
		for n := range 2 * leftoverPlaces {
			d.statusOf(client(n), common)
		}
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
	for n := range 2 * maxSenders {
		leave(l, client(n), n, 4*(n%500))
	}
	held := 0
	for _, left := range l.kept {
		held += len(left.raw)
	}
	if l.queue.Len() > leftoverPlaces || len(l.kept) != l.queue.Len() || held > leftoverPlaces*placeBytes || len(l.lastTurn) > maxSenders {
		t.Errorf("%d heads, %d spellings, %d bytes and %d clients are kept", l.queue.Len(), len(l.kept), held, len(l.lastTurn))
	}
	if l.take(leftoverPlaces); l.places != 0 || len(l.kept)+len(l.lastTurn) > 0 {
		t.Errorf("an empty store has %d places taken and remembers %d clients", l.places, len(l.lastTurn))
	}
}

// leave adds the head with that serial number, padded.
func leave(l *leftovers, from netip.Addr, serial, padding int) spelling {
	raw := append(make([]byte, padding), client(serial).AsSlice()...)
	it := item{raw: raw, spelling: spellingOf(checkpoints, raw)}
	l.add(from, []item{it})
	return it.spelling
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

func TestFloodersCannotPushOutALeftover(t *testing.T) {
	const victim, held = 1 << 20, 4
	for _, c := range []struct{ flooders, size, victimSize, seconds, mayPass int }{
		{20, 200, 200, 0, 20 * held}, {20, 16_000, 200, 0, 0}, {20, 16_000, 16_000, 0, 20 * held},
		{200, 200, 8000, 0, 200 * 16 * held}, // a large head counts as several
		{4000, 200, 200, 0, 4000 * held}, {4000, 4000, 200, 0, 0}, {8000, 200, 200, 50, 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			l, sent := newLeftovers(), 0
			flood := func(heads int) {
				for range heads {
					sent++
					leave(l, client(sent%c.flooders), sent, c.size)
				}
			}
			flood(2 * leftoverPlaces)
			for range c.seconds {
				time.Sleep(time.Second)
				l.take(int(time.Second / leftoverPause * leftoversATime))
				flood(1000)
			}
			want := map[spelling]bool{}
			for n := range held {
				leave(l, client(0), victim+n, c.victimSize) // a forking log knows what its victim holds
				want[leave(l, client(victim), victim+n, c.victimSize)] = true
			}
			flood(2 * leftoverPlaces)
			for _, left := range l.take(c.mayPass + held) {
				if left.client == client(victim) {
					delete(want, left.spelling)
				}
			}
			if len(want) > 0 {
				t.Errorf("%+v: %d of a light client's heads were lost or passed", c, len(want))
			}
		})
	}
}

func TestForkFromAFloodersAddressIsReadLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		d, junk := startDesk(t, backend), bytes.Repeat([]byte("junk\n\n"), api.MaxHeads)
		for d.statusOf(client(1), junk) != 429 {
		}
		if got := d.statusOf(client(1), note(1)); got != 429 {
			t.Fatalf("the flooder's neighbour got %d", got)
		}
		ctx, stop := context.WithTimeout(t.Context(), leftoverPause/2)
		defer stop()
		d.readLeftovers(ctx)
		backend.wantCalls(t, "Settled", "Admit 1+0")
	})
}
