package custody

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// narrowUplink lets no request above a size through in time. Replies pass.
type narrowUplink struct {
	peer.Network
	largest *atomic.Int64
}

func (n narrowUplink) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if int64(len(request)) > n.largest.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Call(ctx, to, method, request)
}

func TestARelayThatAnswersButCannotSendLosesItsLease(t *testing.T) {
	const lease = 12 * time.Second
	for name, size := range map[string]int64{"no parcel leaves": 1000, "no call leaves": 0} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 8, lease, func(w *world) {
				var largest atomic.Int64
				largest.Store(peer.MaxMessage)
				w.configure = func(env *host.Env) { env.Net = narrowUplink{env.Net, &largest} }
				w.start(first)
				time.Sleep(2 * lease)
				heads := w.acknowledged(first, 1)
				largest.Store(size)
				time.Sleep(5 * time.Minute)
				if at := w.pendingAt(heads[0]); !slices.Contains(at, w.ring(first)[0]) {
					t.Fatalf("the head is pending at %v, and not at the heir", at)
				}
				largest.Store(peer.MaxMessage)
				time.Sleep(time.Minute)
				heads = w.acknowledged(first, 1)
				time.Sleep(2 * stalledLeases * lease)
				w.checkPendingAt(heads, first)
			})
		})
	}
}

func TestARelayWithTooFewCustodiansKeepsItsLease(t *testing.T) {
	simulateLease(t, 7, 12*time.Second, func(w *world) {
		heads := w.acknowledged(first, 1)
		w.crash(w.ring(first)[3:]...)
		time.Sleep(3 * chokeLimit)
		w.checkPendingAt(heads, first)
	})
}

func TestACustodianThatTakesNoParcelEndsNoOtherRelaysLease(t *testing.T) {
	for name, delay := range map[string]time.Duration{"its disk is slow": 2 * time.Second, "it refuses at once": 0} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 3, 12*time.Second, func(w *world) {
				heads, ring := w.acknowledged(first, 1), w.ring(first)
				Store.Handle(w.relay(ring[0]).env.Mux, func(ctx context.Context, _ string, _ StoreRequest) (StoreReply, error) {
					clock.Sleep(ctx, delay)
					return StoreReply{}, errNoRoom
				})
				time.Sleep(2 * chokeLimit)
				w.checkPendingAt(heads, first)
			})
		})
	}
}
