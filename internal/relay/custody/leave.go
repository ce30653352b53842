package custody

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// The heirs of an owner that stopped cleanly take over late. A disk that has lost
// its copies was not there to hear that, so it asks the owner's other custodians.

func (v *vault) serveLeave(_ context.Context, _ string, request LeaveRequest) (reply LeaveReply, _ error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, a := range v.accountsOf(tenant{request.Name, request.Owner}) {
		reply.Left = max(-a.silence, reply.Left)
	}
	return reply, nil
}

// leaveOf returns the longest leave that an honest one of an owner's key holders vouches for.
func (v *vault) leaveOf(ctx context.Context, t tenant) time.Duration {
	d, pace := v.env.Directory.Get(), paceOf(v.env)
	ring, liars := KeyHolders(d, t.name), sizesOf(d).LyingHolders()
	left := make([]time.Duration, len(ring))
	var asking sync.WaitGroup
	for i, node := range ring {
		asking.Go(func() {
			if reply, err := call(peer.Brief(ctx), v.env, callTimeout, Leave, node.Name, LeaveRequest{t.name, t.key}); err == nil {
				left[i] = reply.Left
			}
		})
	}
	asking.Wait()
	if len(left) <= liars {
		return 0
	}
	slices.Sort(left)
	return min(left[len(left)-1-liars], pace.leave-pace.lease)
}

// awaitLeave returns once a silent owner is back or removed, or its heirs have had their time.
// It returns at once unless the owner stopped cleanly.
func (v *vault) awaitLeave(ctx context.Context, t tenant) {
	left, pace := v.leaveOf(ctx, t), paceOf(v.env)
	if left <= 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, left+pace.patience())
	defer cancel()
	for v.isListed(t) && clock.Sleep(ctx, pace.beat) {
		if reply, answered := v.remind(ctx, t, callTimeout); answered && !reply.Mending {
			if time.Since(v.began) >= pace.patience() { // By now an owner answers before it has looked.
				clock.Sleep(ctx, pace.epoch)
			}
			return
		}
	}
}
