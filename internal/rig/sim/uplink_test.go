package sim_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// uplink is shared by all the requests and frames of one relay, a packet at a time. It is fast while perSecond is zero.
type uplink struct {
	peer.Network
	perSecond *atomic.Int64
	mu        sync.Mutex
	free      time.Time
}

func (u *uplink) carry(ctx context.Context, message []byte) bool {
	for packet := range slices.Chunk(message, 1400) {
		rate := u.perSecond.Load()
		if rate == 0 {
			break
		}
		u.mu.Lock()
		wait := max(time.Until(u.free), 0) + time.Duration(len(packet))*time.Second/time.Duration(rate)
		u.free = time.Now().Add(wait)
		u.mu.Unlock()
		if !clock.Sleep(ctx, wait) {
			return false
		}
	}
	return true
}

func (u *uplink) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if !u.carry(ctx, request) {
		return nil, ctx.Err()
	}
	return u.Network.Call(ctx, to, method, request)
}

func (u *uplink) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	return u.Network.Open(ctx, to, name, func(s *peer.Stream) (peer.Receive, error) {
		s.Filter(func(message []byte) []byte {
			if !u.carry(s.Context(), message) {
				return nil
			}
			return message
		})
		return accept(s)
	})
}

func TestASlowUplinkKeepsNoForkFromTheAuditors(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 8, 3, simlog.Tiles)
		var perSecond atomic.Int64
		w.Prepare = func(env *host.Env) {
			if env.Self == w.relays[0] {
				env.Net = &uplink{Network: env.Net, perSecond: &perSecond}
			}
		}
		w.BootAll()
		time.Sleep(15 * time.Second)
		for part := range slices.Chunk(w.oldHeads(log, 2_000_001, 1, 8000), 250) {
			w.HandInAll(w.relays[0], w.NewClient(), part...)
		}
		fork := oldFork(log, 1_000_001)
		w.mustGive(w.relays[0], fork)
		time.Sleep(10 * time.Second)
		perSecond.Store(5000)
		w.Traffic(w.relays, 15)
		t.Log(w.exposed(10*time.Minute, fork))
	})
}

func TestLargeHeadsBehindASlowUplinkGetOutInTenMinutes(t *testing.T) {
	behindSlowUplink(t, 500, 50_000) // The link could carry them in 200 s.
}

func TestAFullBacklogBehindASlowUplinkGetsOutInTenMinutes(t *testing.T) {
	behindSlowUplink(t, 1000, 45_000) // And these in 450 s.
}

func TestHeirsCarryABacklogThatItsUplinkCannot(t *testing.T) {
	behindSlowUplink(t, 500, 16_000) // These need 625 s.
}

func behindSlowUplink(t *testing.T, count, rate int64) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		var perSecond atomic.Int64
		w.Prepare = func(env *host.Env) {
			if env.Self == w.relays[0] {
				env.Net = &uplink{Network: env.Net, perSecond: &perSecond}
			}
		}
		w.BootAll()
		time.Sleep(15 * time.Second)
		var heads []head.Head
		for i := range count {
			heads = append(heads, w.Open(log.Sign(2_000_001+i, strings.Repeat("x", 20_000)).Note))
		}
		for part := range slices.Chunk(heads, 25) {
			if slices.ContainsFunc(w.HandInAll(w.relays[0], w.NewClient(), part...), func(r api.Result) bool { return r.Status != api.Durable }) {
				t.Fatal("a head is not acknowledged")
			}
		}
		time.Sleep(10 * time.Second)
		perSecond.Store(rate)
		w.Traffic(w.relays, 15)
		time.Sleep(10 * time.Minute)
		isOut := func(h head.Head) bool { return w.copies(h) > 0 }
		if heads = slices.DeleteFunc(heads, isOut); len(heads) > 0 {
			t.Errorf("%d heads are at no auditor after ten minutes", len(heads))
		}
		perSecond.Store(0)
		w.Within(2*time.Minute, "a fast link brings the rest", func() bool {
			heads = slices.DeleteFunc(heads, isOut)
			return len(heads) == 0
		})
	})
}
