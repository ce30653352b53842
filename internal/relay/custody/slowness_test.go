package custody

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// busyPeers delays each parcel and share on its way, and counts their bytes.
type busyPeers struct {
	peer.Network
	delay *atomic.Pointer[func(to string) time.Duration]
	sent  *atomic.Int64
}

func (n busyPeers) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if delay := n.delay.Load(); delay != nil && method == string(Store) {
		if n.sent.Add(int64(len(request))); !clock.Sleep(ctx, (*delay)(to)) {
			return nil, ctx.Err()
		}
	}
	return n.Network.Call(ctx, to, method, request)
}

// A backlog that is sent again whenever custodians are slow keeps them slow (K700).
func TestSlowCustodiansAreNotSentABacklogAgainAndAgain(t *testing.T) {
	const lease, spell = 12 * time.Second, time.Minute
	for name, c := range map[string]struct {
		delay func(place int) time.Duration
		// dead custodians may each make the backlog move once.
		dead int
	}{
		"all are slow, and half die": {func(int) time.Duration { return 2 * time.Second }, 3},
		"some are slow in turn": {func(place int) time.Duration {
			return time.Duration((place+time.Now().Second()/3)%2) * time.Second
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 20, lease, func(w *world) {
				var delay atomic.Pointer[func(string) time.Duration]
				var sent atomic.Int64
				w.configure = func(env *host.Env) { env.Net = busyPeers{env.Net, &delay, &sent} }
				w.start(first)
				time.Sleep(2 * lease)
				var heads []head.Head
				for range 200 {
					heads = append(heads, w.acknowledged(first, 5, bulky)...)
				}
				r, ring := w.relay(first), w.ring(first)
				backlog := r.owner.size()
				delay.Store(new(func(to string) time.Duration { return c.delay(slices.Index(ring, to)) }))
				w.crash(ring[:c.dead]...)
				for end := time.Now().Add(spell); time.Now().Before(end); time.Sleep(time.Second) {
					_ = w.handIn(r, w.newHeads(1)) // It may get retry.
				}
				times := float64(sent.Load()) / float64(backlog) / float64(w.sizes().Custodians)
				if times > float64(max(c.dead, 1)) {
					t.Errorf("the custodians got the backlog %.1f times", times)
				}
				delay.Store(nil)
				w.acknowledged(first, 1)
				time.Sleep(lease)
				w.wipe(first)
				time.Sleep(2 * lease)
				w.checkNotLost(heads)
			})
		})
	}
}

// An epoch hears answers for which no client could wait. They must not make a client's parcel patient (K703).
func TestAClientsParcelWalksPastCustodiansThatAnEpochWaitedFor(t *testing.T) {
	const lease = 12 * time.Second
	for _, slowBy := range []time.Duration{1600 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		t.Run(slowBy.String(), func(t *testing.T) {
			simulateLease(t, 12, lease, func(w *world) {
				var delay atomic.Pointer[func(string) time.Duration]
				w.configure = func(env *host.Env) { env.Net = busyPeers{env.Net, &delay, new(atomic.Int64)} }
				w.start(first)
				time.Sleep(2 * lease)
				slow := w.ring(first)[:w.sizes().Custodians]
				delay.Store(new(func(to string) time.Duration {
					if slices.Contains(slow, to) {
						return slowBy
					}
					return 0
				}))
				for range 10 {
					time.Sleep(lease) // Only epochs meet the custodians.
					for range 5 {
						if err := w.handIn(w.relay(first), w.newHeads(1)); err != nil {
							t.Fatalf("five prompt relays could stand in: %v", err)
						}
					}
				}
			})
		})
	}
}
