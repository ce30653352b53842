package relay

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A climber is a head of a hand-in that goes up.
type climber struct {
	index int // in the hand-in
	head  head.Head
	course
	stay *stay
}

// admit carries out the course of each head. None is durable but on the word of relays that were asked after it came.
func (r *Relay) admit(ctx context.Context, in intake.HandIn) (results []api.Result, ticketID string) {
	if in.Client.IsValid() { // A canary makes no relay busy.
		r.public.Feed.NoteHandIn()
		r.library.NoteHandIn()
	}
	ready, client := r.Ready(), visitor.Of(in.Client)
	waits := ready && ctx.Err() == nil
	if in.Pollen != nil {
		r.public.prover.askers.Add(1)
	}
	results = make([]api.Result, len(in.Heads))
	climbers := make([]climber, 0, 8) // on the stack
	var accused, recalled []int
	var settled, fromPages []climber
	var room extras
	needsTicket, queries := false, r.recall(in)
	for i, h := range in.Heads {
		if h.IsZero() {
			continue
		}
		if result, ok := r.answerFromAlmanac(queries[i], in.Pollen); ok {
			c := climber{index: i, head: queries[i].BoundCopy(r.Logs(), h), course: course{seal: true, up: true}}
			if r.public.HasCopies(h) {
				results[i], recalled, settled = result, append(recalled, i), append(settled, c)
				continue
			}
			c.stay = &stay{head: c.head}
			if !waits || r.lodging.admits(c.stay) && r.lodging.paged.take(client, c.head, queries[i].HasCopiesSince, r.custody.Room()) {
				results[i], recalled, fromPages = result, append(recalled, i), append(fromPages, c)
				continue
			}
		}
		var next course
		var toPollen link
		if results[i], next, toPollen = r.answer(h, in.Pollen); next.up {
			climbers = append(climbers, climber{index: i, head: queries[i].BoundCopy(r.Logs(), h), course: next})
		}
		if !next.seal && !next.refuse {
			settled = append(settled, climber{index: i, head: h, course: course{seal: true, up: true, urgent: next.accuse}})
		}
		if next.accuse {
			accused = append(accused, i)
		}
		if common := results[i].Common; common != "" && room.admits(h.LogID()) {
			room.bytes += len(common)
		} else if common != "" {
			results[i] = api.Result{Status: api.Retry, OverBudget: true}
		}
		needsTicket = needsTicket || toPollen == unproven
	}
	var t *ticket
	if needsTicket && ready {
		t = r.ticketFor(in, recalled, results)
	}
	taken := r.makeDurable(ctx, in, climbers, settled, fromPages, t, ready, results)
	// Evidence comes last, so that a hand-in which waits holds none.
	for _, i := range accused {
		if results[i].Evidence = r.evidenceAgainst(in.Heads[i], &room); results[i].Evidence != nil && t != nil {
			r.tickets.note(t, i, finding{evidence: results[i].Evidence})
		}
	}
	if !ready {
		retryAll(results)
	}
	return results, r.issueIfOfUse(t, taken, results)
}

func retryAll(results []api.Result) {
	for i := range results {
		results[i] = api.Result{Status: api.Retry, OverBudget: results[i].OverBudget}
	}
}

// makeDurable gets or finds the copies of each head, and else makes its result "retry". It says which climbers the mix has taken.
func (r *Relay) makeDurable(ctx context.Context, in intake.HandIn, climbers, settled, fromPages []climber, t *ticket, ready bool, results []api.Result) (taken []bool) {
	if !ready || ctx.Err() != nil {
		for _, c := range slices.Concat(settled, fromPages) {
			results[c.index].Status = api.Retry
		}
		settled, fromPages = nil, nil
	}
	var recount feed.Recount
	if len(settled) > 0 { // It runs while the others are sealed.
		if recount = r.public.Feed.Recount(); r.regulars.visit(visitor.Of(in.Client)) {
			recount.Hurry()
		}
	}
	taken = r.sendUp(ctx, in, climbers, fromPages, t, ready)
	if lacking := r.lacking(ctx, visitor.Of(in.Client), recount, settled, results); len(lacking) > 0 {
		r.sendUp(ctx, in, lacking, nil, nil, ready)
		climbers = append(climbers, lacking...)
	}
	for _, c := range append(climbers, fromPages...) {
		if c.seal && !c.stay.sealed {
			results[c.index].Status = api.Retry
		}
	}
	return taken
}

// lacking returns the settled heads that have too few copies. Those that could not be counted must be retried.
func (r *Relay) lacking(ctx context.Context, client visitor.ID, recount feed.Recount, settled []climber, results []api.Result) []climber {
	if len(settled) == 0 {
		return nil
	}
	defer timing.Copies.Since(time.Now())
	ctx, done := r.lodging.awaitRecount(ctx, client)
	defer done()
	return slices.DeleteFunc(settled, func(c climber) bool {
		copies := recount.CopiesOf(ctx, entry.HeadKey(c.head))
		if copies == feed.Uncounted {
			results[c.index].Status = api.Retry
		}
		return copies != feed.TooFew
	})
}

// issueIfOfUse keeps no ticket for heads that a full backlog has turned away: they get no receipt.
func (r *Relay) issueIfOfUse(t *ticket, taken []bool, results []api.Result) (id string) {
	if t == nil {
		return ""
	}
	if !slices.Contains(taken, true) && !slices.ContainsFunc(results, awaitsPollen) {
		r.tickets.discard(t)
		return ""
	}
	return r.tickets.issue(t)
}

// awaitsPollen reports whether a later pollen may give a head's client more than its result does.
func awaitsPollen(result api.Result) bool {
	return result.Status == api.Durable && result.Proof == nil || result.Status == api.Refused
}

// answer returns a head's course, and its result if that course goes well.
func (r *Relay) answer(h head.Head, pollen *intake.Pollen) (result api.Result, next course, toPollen link) {
	result.Status = api.Durable
	if grain, ok := pollen.Of(h.LogID()); ok {
		result.Proof, _ = r.public.prover.prove(h.Tree(), nil, grain)
	}
	if result.Proof != nil {
		toPollen = proven
	} else if pollen != nil {
		toPollen = unproven
	}
	if next = courseOf(h, r.public, toPollen); next.refuse {
		if refusal, ok := r.refusal(h); ok {
			return refusal, next, toPollen
		}
		next = course{seal: true, up: true} // The mirror has just lost the hashes.
	}
	result.OverBudget = r.public.OverBudget(h.LogID())
	return result, next, toPollen
}

// evidenceAgainst returns nil if there is none, or no room for it.
func (r *Relay) evidenceAgainst(h head.Head, room *extras) (encoded []byte) {
	if !room.admits(h.LogID()) {
		return nil
	}
	if e, ok := r.public.Accuse(h); ok {
		encoded, _ = e.MarshalJSON() // Only the zero Evidence fails.
	}
	room.bytes += len(encoded)
	return encoded
}

// refusal gives the client a common head to hold in place of its tag: the pollen
// if that extends the tag, since it is cosigned.
func (r *Relay) refusal(tag head.Head) (api.Result, bool) {
	common, _ := r.Pollen().Of(tag.LogID())
	var proof head.Proof
	var ok bool
	if !common.Head.IsZero() {
		proof, ok = r.public.prover.prove(tag.Tree(), nil, common)
	}
	if !ok {
		cover, _ := r.public.Cover(tag)
		common = intake.Grain{Head: cover, Note: cover.Bytes()}
		proof, ok = r.public.prover.prove(tag.Tree(), nil, common)
	}
	return api.Result{
		Status: api.Refused, Reason: api.HeadRate, Common: string(common.Note), Proof: proof,
		Detail: "this head does not fit in the log's budget of heads; hold the common head instead",
	}, ok
}
