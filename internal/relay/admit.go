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

// A visit is one hand-in on its way through the relay.
type visit struct {
	intake.HandIn
	ready   bool
	queries []almanac.Query
	results []api.Result
	// In a mature network, the next three are empty for 99 heads of 100.
	climbers []climber
	doubtful []publicHead
	accused  []int
	recalled []int // answered from a page
	room     extras
	ticket   *ticket
	// lacksProof is set if the client wants a proof that the relay cannot give yet.
	lacksProof bool
}

// admit carries out the course of each head. A public head is durable on the word of this relay's neighbours, and any other once it is sealed.
func (r *Relay) admit(ctx context.Context, in intake.HandIn) (results []api.Result, ticketID string) {
	if in.Client.IsValid() { // A canary makes no relay busy.
		r.heartbeat.NoteHandIn()
	}
	if in.Pollen != nil {
		r.public.prover.askers.Add(1)
	}
	v := visit{HandIn: in, ready: r.Ready(), queries: r.recall(in), results: make([]api.Result, len(in.Heads))}
	for i, h := range in.Heads {
		if !h.IsZero() && !r.answerFromPage(&v, i) {
			r.setCourse(&v, i)
		}
	}
	if v.lacksProof && v.ready {
		v.ticket = r.ticketFor(in, v.recalled, v.results)
	}
	taken := r.makeDurable(ctx, &v)
	r.addEvidence(&v) // last, so that a hand-in which waits holds none
	if !v.ready {
		retryAll(v.results)
	}
	return v.results, r.issueIfOfUse(v.ticket, taken, v.results)
}

// answerFromPage reports whether the almanac has answered for a head.
func (r *Relay) answerFromPage(v *visit, i int) bool {
	h, q := v.Heads[i], &v.queries[i]
	result, ok := r.answerFromAlmanac(*q, v.Pollen)
	if !ok {
		return r.putsOff(v, i)
	}
	if v.recalled == nil {
		v.recalled = make([]int, 0, len(v.Heads))
	}
	v.results[i], v.recalled = result, append(v.recalled, i)
	if key, hasCopies := r.keyOfPaged(h, q.Page); !hasCopies {
		v.doubt(i, q.BoundCopy(r.Logs(), h), key, false)
	}
	return true
}

// setCourse gives any other head the result that it has if its course goes well.
func (r *Relay) setCourse(v *visit, i int) {
	h, q := v.Heads[i], &v.queries[i]
	result, next, toPollen := r.answer(h, v.Pollen)
	if next.up {
		next.urgent = next.urgent || q.Refutes(h.Tree())
		v.climbers = append(v.climbers, climber{index: i, head: q.BoundCopy(r.Logs(), h), course: next})
	}
	if key := entry.HeadKey(h).Short(); !next.seal && !next.refuse && !r.heartbeat.HasSpareCopies(key) {
		v.doubt(i, h, key, next.accuse)
	}
	if next.accuse || r.conflictsWithPage(q) {
		v.accused = append(v.accused, i)
	}
	if result.Common != "" && !v.room.admits(h.LogID()) {
		result = api.Result{Status: api.Retry, OverBudget: true}
	}
	v.room.bytes += len(result.Common)
	v.results[i], v.lacksProof = result, v.lacksProof || toPollen == unproven
}

// doubt notes a public head whose copies the last beat has not shown.
func (v *visit) doubt(i int, h head.Head, key heartbeat.Key, urgent bool) {
	v.doubtful = append(v.doubtful, publicHead{climber{index: i, head: h, course: course{seal: true, up: true, urgent: urgent}}, key})
}

func (r *Relay) addEvidence(v *visit) {
	for _, i := range v.accused {
		encoded := r.evidenceAgainst(v.Heads[i], &v.queries[i], &v.room)
		v.results[i].Evidence = encoded
		if encoded != nil && v.ticket != nil {
			r.tickets.note(v.ticket, i, finding{evidence: encoded})
		}
	}
}

func retryAll(results []api.Result) {
	for i := range results {
		results[i] = api.Result{Status: api.Retry, OverBudget: results[i].OverBudget}
	}
}

// makeDurable gets or finds the copies of each head, and else makes its result "retry". It says which climbers the mix has taken.
func (r *Relay) makeDurable(ctx context.Context, v *visit) (taken []bool) {
	var round heartbeat.Round
	asks := len(v.doubtful) > 0 && v.ready && ctx.Err() == nil
	if asks { // The round runs while the others are sealed.
		round = r.askFor(v.doubtful)
	}
	taken = r.sendUp(ctx, v.HandIn, v.climbers, v.ticket, v.ready)
	if !asks {
		for _, h := range v.doubtful {
			v.results[h.index].Status = api.Retry
		}
	} else if lacking := r.unconfirmed(ctx, visitor.Of(v.Client), round, v.doubtful); len(lacking) > 0 {
		tries := r.lodging.isWorthTrying()
		lacking = slices.DeleteFunc(lacking, func(c climber) bool {
			if !tries && !c.urgent {
				v.results[c.index].Status = api.Retry
				return true
			}
			return r.putsOff(v, c.index)
		})
		r.sendUp(ctx, v.HandIn, lacking, nil, v.ready)
		v.climbers = append(v.climbers, lacking...)
	}
	for _, c := range v.climbers {
		if c.seal && !c.stay.sealed {
			v.results[c.index].Status = api.Retry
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
