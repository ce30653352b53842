package relay

import (
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// A climber is a head of a hand-in that goes up.
type climber struct {
	index int // in the hand-in
	head  head.Head
	course
	stay *stay
}

// admit carries out the course of each head. A public head is durable on the word of this relay's neighbours, and any other once it is sealed.
func (r *Relay) admit(ctx context.Context, in intake.HandIn) (results []api.Result, ticketID string) {
	if in.Client.IsValid() { // A canary makes no relay busy.
		r.heartbeat.NoteHandIn()
	}
	ready := r.Ready()
	if in.Pollen != nil {
		r.public.prover.askers.Add(1)
	}
	results = make([]api.Result, len(in.Heads))
	climbers := make([]climber, 0, 8) // on the stack
	var accused, recalled []int
	var doubtful []publicHead
	var room extras
	needsTicket, queries := false, r.recall(in)
	for i, h := range in.Heads {
		if h.IsZero() {
			continue
		}
		if result, ok := r.answerFromAlmanac(queries[i], in.Pollen); ok {
			results[i], recalled = result, append(recalled, i)
			if key, hasCopies := r.keyOfPaged(h, queries[i].Page); !hasCopies {
				doubtful = append(doubtful, publicHead{climber{index: i, head: queries[i].BoundCopy(r.Logs(), h), course: course{seal: true, up: true}}, key})
			}
			continue
		}
		var next course
		var toPollen link
		if results[i], next, toPollen = r.answer(h, in.Pollen); next.up {
			next.urgent = next.urgent || queries[i].Refutes(h.Tree())
			climbers = append(climbers, climber{index: i, head: queries[i].BoundCopy(r.Logs(), h), course: next})
		}
		if key := entry.HeadKey(h).Short(); !next.seal && !next.refuse && !r.heartbeat.HasSpareCopies(key) {
			doubtful = append(doubtful, publicHead{climber{index: i, head: h, course: course{seal: true, up: true, urgent: next.accuse}}, key})
		}
		if next.accuse || r.conflictsWithPage(&queries[i]) {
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
	taken := r.makeDurable(ctx, in, climbers, doubtful, t, ready, results)
	// Evidence comes last, so that a hand-in which waits holds none.
	for _, i := range accused {
		if results[i].Evidence = r.evidenceAgainst(in.Heads[i], &queries[i], &room); results[i].Evidence != nil && t != nil {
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
func (r *Relay) makeDurable(ctx context.Context, in intake.HandIn, climbers []climber, doubtful []publicHead, t *ticket, ready bool, results []api.Result) (taken []bool) {
	var round heartbeat.Round
	asks := len(doubtful) > 0 && ready && ctx.Err() == nil
	if asks { // The round runs while the others are sealed.
		round = r.askFor(doubtful)
	}
	taken = r.sendUp(ctx, in, climbers, t, ready)
	if !asks {
		for _, h := range doubtful {
			results[h.index].Status = api.Retry
		}
	} else if lacking := r.unconfirmed(ctx, visitor.Of(in.Client), round, doubtful); len(lacking) > 0 {
		r.sendUp(ctx, in, lacking, nil, ready)
		climbers = append(climbers, lacking...)
	}
	for _, c := range climbers {
		if c.seal && !c.stay.sealed {
			results[c.index].Status = api.Retry
		}
	}
	return taken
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
func (r *Relay) evidenceAgainst(h head.Head, q *almanac.Query, room *extras) (encoded []byte) {
	if !room.admits(h.LogID()) {
		return nil
	}
	e, ok := r.public.Accuse(h)
	if !ok {
		e, ok = r.accuseByPage(q)
	}
	if ok {
		encoded, _ = e.MarshalJSON() // Only the zero Evidence fails.
	} else {
		encoded = r.public.EvidenceOn(entry.HeadKey(h))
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
