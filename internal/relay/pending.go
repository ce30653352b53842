package relay

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/judge"
)

const (
	// One sender may use this part of a carrier's quota for heads that it cannot judge.
	senderShare = 4
)

// done reports whether a pending head needs no more from this relay.
func (r *Relay) done(h head.Head) bool {
	return r.ledger.Settled(h) || r.ledger.Budget.Standing(h).Over && r.courseOf(h) == asTag
}

// awaitDone holds the acknowledgement back until the heads have passed the mix
// and are settled, which makes them durable without any custodian.
func (r *Relay) awaitDone(ctx context.Context, heads []head.Head) bool {
	for clock.Sleep(ctx, 50*time.Millisecond) {
		select {
		case <-r.stopped:
			return false
		default:
		}
		if heads = slices.DeleteFunc(heads, r.done); len(heads) == 0 {
			return true
		}
	}
	return false
}

// acceptDealt applies the budgets to a head that another relay wants published.
func (r *Relay) acceptDealt(sender string, h head.Head) bool {
	if r.ledger.Judge.Check(h.LogID(), h.Tree()) != judge.Unresolved {
		return !r.done(h)
	}
	account := budget.Account{
		Node: sender, Log: h.LogID(), Hour: entry.HourOf(clock.Now()), Lane: budget.LaneOf(!r.ledger.Budget.Standing(h).Current),
	}
	return r.ledger.Listed(h) || r.dealt.Take(account, budget.Quota(r.env.Directory.Get(), directory.Relay, h.Log())/senderShare)
}

// reviewRooms moves waiting heads on, once the mirror, the grace or the throttle allows.
func (r *Relay) reviewRooms(ctx context.Context) {
	for clock.Sleep(ctx, r.env.Directory.Get().Timing().Tick) {
		var mixed []head.Head
		grace := r.env.Directory.Get().Timing().Grace
		// One head of a tree is enough: once it is public it covers the others.
		trees := map[head.Tree]bool{}
		r.held.Review(func(w budget.Waiting) bool {
			if r.done(w.Head) {
				return true
			}
			if r.courseOf(w.Head) == toWait && (time.Since(w.Since) < grace || trees[w.Head.Tree()]) {
				return false
			}
			trees[w.Head.Tree()], mixed = true, append(mixed, w.Head)
			return true
		})
		r.turnedAway.Review(func(w budget.Waiting) bool {
			if r.done(w.Head) || r.ledger.Listed(w.Head) {
				return true
			}
			if next := r.courseOf(w.Head); next != toMix && (next != toThrottle || !r.blind.Take(w.Head)) {
				return false
			}
			mixed = append(mixed, w.Head)
			return true
		})
		if len(mixed) > 0 {
			r.mix.Add(mixed)
		}
	}
}
