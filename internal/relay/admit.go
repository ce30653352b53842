package relay

import (
	"context"
	"net/netip"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/judge"
)

// course is what a head that is not public needs next.
type course int

const (
	toMix course = iota
	// asTag: its log is over budget and a settled head covers it.
	asTag
	// asPossibleTag: the same, but it may be the log's current head, which a replay must not get refused.
	asPossibleTag
	// toWait: its log is over budget, and the mirror may soon tell a tag from a fork.
	toWait
	// toThrottle: this relay will not be able to judge it.
	toThrottle
)

// courseOf looks only at public knowledge, so a pending head gets the course of
// one never seen.
func (r *Relay) courseOf(h head.Head) course { return r.courseAt(h, r.ledger.Budget.Standing(h)) }

func (r *Relay) courseAt(h head.Head, standing budget.Standing) course {
	if _, polled := r.ledger.JustPolled(h); polled || standing.Current && !standing.Over {
		return toMix
	}
	switch verdict := r.ledger.Judge.Check(h.LogID(), h.Tree()); {
	case verdict == judge.Conflicting:
		return toMix
	case verdict == judge.Unresolved && !r.isAhead(h):
		return toThrottle
	case !standing.Over:
		return toMix
	}
	switch _, covered := r.ledger.Cover(h); {
	case !covered:
		return toWait
	case standing.Doubtful:
		return asPossibleTag
	default:
		return asTag
	}
}

// isAhead reports whether h is larger than a mirror that follows the log's tiles.
func (r *Relay) isAhead(h head.Head) bool {
	m := r.ledger.Mirrors.Of(h.LogID())
	if m == nil || h.Log().URL == "" || h.Log().API == head.APIRFC6962 {
		return false
	}
	tip, ok := m.Tip()
	return ok && h.Size() > tip.Size()
}

// isOld reports whether h could be a replay, and so needs room in the publishers' old lane.
func (r *Relay) isOld(h head.Head) bool { return r.ledger.LaneOf(h) == budget.LaneOld }

func (r *Relay) oldPerHour() int { return budget.OldPerHour(r.env.Directory.Get()) }

func (r *Relay) passesThrottle(h head.Head, priority bool) bool {
	if r.isOld(h) {
		return r.blind.TakeOld(h, r.oldPerHour(), priority)
	}
	return r.blind.Take(h, priority)
}

// throttle reports whether a client's head may go on now, and else keeps it
// waiting. A client's first few old heads have priority, so that a score of
// replaying addresses cannot shut a victim out.
func (r *Relay) throttle(client netip.Addr, h head.Head) bool {
	within, few := true, true
	if r.isOld(h) {
		within, few = r.oldByClient.Take(client, len(r.env.Directory.Get().Relays()))
	}
	switch {
	case within && r.passesThrottle(h, few):
		return true
	case few:
		r.turnedAway.Squeeze(h)
	default:
		r.pastShare.Squeeze(h)
	}
	return false
}

// Admit implements intake.Backend.
func (r *Relay) Admit(ctx context.Context, client netip.Addr, fresh []head.Head, settled int) []intake.Outcome {
	outcomes := make([]intake.Outcome, len(fresh))
	var mixed, sealed []head.Head
	var pacer clock.Pacer
	for i, h := range fresh {
		// The relay's own copy stands in, so that other signature bytes go no further.
		h, public := r.ledger.OwnCopy(h)
		next := toMix
		if !public {
			next = r.courseOf(h)
		}
		if next != toMix { // Tags and replays come by the hundred.
			pacer.Pace()
		}
		switch {
		case next == asTag:
			outcomes[i] = r.refuse(h)
		case next == asPossibleTag, next == toWait && !r.held.Admit(h), next == toThrottle && !r.throttle(client, h):
			outcomes[i].Status = api.Retry
		case next == toWait:
			sealed = append(sealed, h)
		default:
			sealed, mixed = append(sealed, h), append(mixed, h)
		}
	}
	// The mix comes first: a fork gets out even if no copies can be made.
	status := api.Retry
	if r.mix.HandIn(client, mixed, settled+len(fresh)-len(mixed)) && (len(sealed) == 0 || r.custody.Seal(ctx, sealed) == nil) {
		status = api.Durable
	}
	for i := range outcomes {
		if outcomes[i].Status == "" {
			outcomes[i].Status = status
		}
	}
	return outcomes
}

// refuse gives the client a common head to hold in place of its tag: the pollen
// if that is large enough, since it is cosigned.
func (r *Relay) refuse(tag head.Head) intake.Outcome {
	var candidates []intake.Grain
	for _, grain := range r.Pollen().Grains {
		if grain.Head.LogID() == tag.LogID() {
			candidates = append(candidates, grain)
		}
	}
	if cover, ok := r.ledger.Cover(tag); ok {
		candidates = append(candidates, intake.Grain{Head: cover, Note: cover.Bytes()})
	}
	for _, common := range candidates {
		if proof, ok := r.Prove(tag.LogID(), tag.Tree(), common.Head.Tree()); ok {
			return intake.Outcome{Status: api.Refused, Common: common.Note, Proof: proof}
		}
	}
	return intake.Outcome{Status: api.Retry}
}
