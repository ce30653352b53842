package relay

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/judge"
)

const (
	// tagMemory outlasts custody's epochs, so that a dropped tag is freed even if
	// its log is back within budget by then.
	tagMemory = 15 * time.Minute
	// Heads past their client's part go on slowly, in random order.
	pastSharePause = time.Minute
	pastShareBurst = 16
	// A sender may use this part of a relay's quota. Any relay may ask any other
	// to publish, so a stranger's part is small enough that the malicious relays,
	// one in twenty, leave room for the rest.
	senderShare    = 4
	relaysPerShare = 12
)

// done reports whether a pending head needs no more from this relay.
func (r *Relay) done(h head.Head) bool {
	if r.ledger.Settled(h) {
		return true
	}
	standing := r.ledger.Budget.Standing(h)
	if !standing.Over {
		return false
	}
	if next := r.courseAt(h, standing); next != asTag && next != asPossibleTag {
		return false
	}
	r.lastTag.Store(h.LogID(), time.Now())
	return true
}

// safe reports whether custody may free a head. Being covered is enough by the
// rules, but a head that is on its way to the feeds is kept until it is there.
func (r *Relay) safe(h head.Head) bool {
	if r.done(h) {
		return true
	}
	stored, _ := r.lastTag.Load(h.LogID())
	if last, ok := stored.(time.Time); !ok || time.Since(last) > tagMemory {
		return false
	}
	_, covered := r.ledger.Cover(h)
	return covered
}

// adopt takes heads that were acknowledged before, so no bound turns them away.
func (r *Relay) adopt(heads []head.Head) {
	var mixed []head.Head
	for _, h := range heads {
		switch {
		case r.done(h):
		case r.courseOf(h) == toWait:
			r.held.Keep(h)
		default:
			mixed = append(mixed, h)
		}
	}
	r.mix.Add(mixed)
}

// acceptDealt applies the budgets to a head that another relay wants published.
func (r *Relay) acceptDealt(sender string, h head.Head) bool {
	verdict, lane := r.ledger.Judge.Check(h.LogID(), h.Tree()), r.ledger.LaneOf(h)
	if verdict != judge.Unresolved && lane == budget.LaneCurrent || r.ledger.Listed(h) {
		return true
	}
	d, shares := r.env.Directory.Get(), senderShare
	carriers := d.After(sender, directory.Relay)[:d.Sizing().Carriers]
	if lane == budget.LaneOld && !slices.ContainsFunc(carriers, func(n directory.Node) bool { return n.Name == r.env.Self }) {
		shares = max(shares, len(d.Relays())/relaysPerShare)
	}
	now := clock.Now()
	account, quota := budget.Quota(d, directory.Node{Name: sender, Role: directory.Relay}, h.Log(), lane, entry.HourOf(now))
	if r.dealt.Take(account, max(quota/shares, 2)) {
		return true
	}
	// A partition spends the shares too. Half of the trickle is for all senders together, so liars cannot take the rest this way.
	account.Node = ""
	return lane == budget.LaneOld && r.dealt.Take(account, budget.Trickle(quota, now)/2)
}

// stuck reports whether h may be an old fork that the quotas have kept off this relay's feed.
func (r *Relay) stuck(h head.Head) bool {
	return !r.ledger.Listed(h) && r.ledger.Budget.Standing(h).Lane(h.Log()) == budget.LaneOld &&
		r.ledger.Judge.Check(h.LogID(), h.Tree()) == judge.Unresolved
}

// reviewRooms moves waiting heads on, once the mirror, the grace or the throttle allows.
func (r *Relay) reviewRooms(ctx context.Context) {
	trickle := rate.NewLimiter(rate.Every(pastSharePause), pastShareBurst)
	for clock.Sleep(ctx, r.env.Directory.Get().Timing().Tick) {
		if trickle.Tokens() >= 1 {
			r.pastShare.Review(func(w budget.Waiting) bool {
				if !trickle.Allow() {
					return false
				}
				r.turnedAway.Squeeze(w.Head)
				return true
			})
		}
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
		r.blind.Refund(r.ledger.ListsKey)
		r.turnedAway.Review(func(w budget.Waiting) bool {
			if r.done(w.Head) || r.ledger.Listed(w.Head) {
				return true
			}
			if next := r.courseOf(w.Head); next != toMix && (next != toThrottle || !r.passesThrottle(w.Head, true)) {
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
