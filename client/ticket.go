package client

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/strictjson"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	// firstCollect is about how long a head takes to go up and come back in a busy network.
	firstCollect = 2 * time.Second
	// longestWait outlasts the slowest crowd with which a network keeps its promises.
	longestWait = 8 * time.Minute
	maxTicket   = 4 << 10
)

// ticket is a relay's promise of verdicts on one hand-in. It does not outlive
// the round: showing it later would link two rounds.
type ticket struct {
	relay, text string
	heads       int
	open        map[int]int // from a place in the hand-in to a place in the round
}

func newTicket(relay string, answer *api.Answer, indexes []int) ticket {
	t := ticket{relay: relay, text: answer.Ticket, heads: len(indexes), open: map[int]int{}}
	for i, said := range answer.Heads {
		if said.Status == Durable && said.Proof == nil {
			t.open[i] = indexes[i]
		}
	}
	return t
}

// isWorthWaiting lets no wait delay the first alarm about a log, and no new conflict wait for its own verdict.
// Later rounds do wait: the head may be the fork's public side, and the others must get their proofs.
func (r *round) isWorthWaiting(before *state) func(at int) bool {
	isFirstAlarm := func(f Fork) bool {
		return !before.wasLiedToBy(f.Own.Origin()) && slices.ContainsFunc(r.outcomes, func(o Outcome) bool { return o.CoveredBy.IsZero() && f.accuses(o.Head) })
	}
	return func(at int) bool {
		o := r.outcomes[at]
		return !r.proven(at) && (o.Conflict == nil || before.conflictError(o.Head) != nil) && !slices.ContainsFunc(r.forks, isFirstAlarm)
	}
}

// patience doubles with each round in which a head has gone unproven, from its third on. Only a
// ticket can prove an old head, so a fixed wait would never do where crowds are slower than that.
func (r *round) patience() time.Duration {
	rounds := 0
	for _, t := range r.tickets {
		for _, at := range t.open {
			if !r.proven(at) && !r.lastChance {
				rounds = max(rounds, r.outcomes[at].Rounds)
			}
		}
	}
	return min(DefaultWait<<min(max(rounds-2, 0), 4), longestWait)
}

// awaitVerdicts follows the tickets for the configured wait. The longer ones are for slow crowds, and a head that auditors hold has had its crowd.
func (r *round) awaitVerdicts(ctx context.Context, wait time.Duration) {
	isWorthWaiting, heldUntil := r.isWorthWaiting(&r.before), time.Now().Add(cmp.Or(wait, DefaultWait))
	r.followTickets(ctx, cmp.Or(wait, r.patience()), func(at int) bool {
		return isWorthWaiting(at) && (r.outcomes[at].Cause != Unjudged || time.Now().Before(heldUntil))
	})
}

// followTickets asks at growing gaps, until every awaited head has its verdict or the time is up.
func (r *round) followTickets(ctx context.Context, wait time.Duration, isAwaited func(at int) bool) {
	end, isOpen := time.Now().Add(wait), func(t ticket) bool { return t.covers(isAwaited) }
	for gap := firstCollect; slices.ContainsFunc(r.tickets, isOpen) && time.Until(end) > 0; gap += gap / 2 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(gap, time.Until(end))):
		}
		for _, t := range r.tickets {
			if isOpen(t) {
				r.collect(ctx, t)
			}
		}
	}
}

func (t ticket) covers(isAwaited func(at int) bool) bool {
	for _, at := range t.open {
		if isAwaited(at) {
			return true
		}
	}
	return false
}

func (r *round) collect(ctx context.Context, t ticket) {
	// What is skipped follows from the relay's own words, and so tells it nothing.
	target := api.CollectTarget(t.heads, func(place int) bool {
		_, open := t.open[place]
		return !open
	})
	status, data, _ := r.relays.request(ctx, t.relay, target, []byte(t.text))
	var collection api.Collection
	if status == http.StatusNotFound {
		for _, at := range t.open {
			if r.outcomes[at].Cause != Unjudged {
				r.explain(at, TicketLost)
			}
		}
		clear(t.open)
	}
	if status != http.StatusOK || strictjson.Unmarshal(data, &collection) != nil || len(collection.Heads) != t.heads {
		return
	}
	for i, at := range t.open {
		said := collection.Heads[i]
		switch said.State {
		case api.Waiting:
			continue
		case api.Held:
			r.explain(at, Unjudged) // Its verdict may still come.
			continue
		default:
			r.explain(at, BadProof)
			r.judge(at, said.Common, said.Proof, said.Evidence)
		}
		r.outcomes[at].OverBudget = r.outcomes[at].OverBudget || said.Reason == api.HeadRate
		delete(t.open, i)
	}
}
