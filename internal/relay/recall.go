package relay

import (
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// recall gives what the almanac has of each head, unless intake has already looked.
func (r *Relay) recall(in intake.HandIn) []almanac.Query {
	r.library.Aim(in.Pollen)
	if in.Recalled != nil {
		for i, h := range in.Heads { // Some have been verified since.
			if q := &in.Recalled[i]; !h.IsZero() {
				q.Head = h
				q.Match(r.Logs())
			}
		}
		return in.Recalled
	}
	queries := make([]almanac.Query, len(in.Heads))
	for i, h := range in.Heads {
		if !r.Table().Has(h) {
			queries[i].Head = h
		}
	}
	r.library.Recall(queries)
	return queries
}

// MayRecall implements intake.Backend.
func (r *Relay) MayRecall(raw []byte) bool { return r.library.MayRecall(raw) }

// answerFromAlmanac gives the result of a head that need not go up. It leaves a head to its usual course if the page is not on
// this relay's branch, or cannot give the proof that the client wants.
func (r *Relay) answerFromAlmanac(q almanac.Query, pollen *intake.Pollen) (result api.Result, ok bool) {
	if q.Entry == nil {
		return result, false
	}
	log := q.Head.LogID()
	m := r.public.Mirrors.Of(log)
	if grain, asked := pollen.Of(log); m != nil && asked {
		result.Proof, ok = q.Entry.Prove(m, grain.Head.Tree())
	} else if m != nil && pollen == nil {
		ok = q.Entry.IsOn(m)
	}
	result.Status, result.OverBudget = api.Durable, r.public.OverBudget(log)
	return result, ok
}

// putsOff gives "retry" to a head of a page that a starting relay cannot answer for yet, and reports whether it has.
// Such a head is public, and if all of them went up, a restart would turn the network cold.
func (r *Relay) putsOff(v *visit, i int) bool {
	h := v.Heads[i]
	if v.queries[i].Entry == nil || !r.library.IsStarting() || r.Table().Has(h) || r.Conflicts(h.LogID(), h.Tree()) {
		return false
	}
	v.results[i] = api.Result{Status: api.Retry, OverBudget: r.public.OverBudget(h.LogID())}
	return true
}

// conflictsWithPage reports whether a page on this relay's branch has a head's size with another root.
func (r *Relay) conflictsWithPage(q *almanac.Query) bool {
	rival := q.Rival()
	if rival == nil {
		return false
	}
	m := r.public.Mirrors.Of(q.Head.LogID())
	return m != nil && rival.IsOn(m)
}

// accuseByPage sets a head against its rival in a page.
func (r *Relay) accuseByPage(q *almanac.Query) (evidence.Evidence, bool) {
	if !r.conflictsWithPage(q) {
		return evidence.Evidence{}, false
	}
	rival, err := r.Logs().Open(q.Rival().Checkpoints[0])
	if err != nil {
		return evidence.Evidence{}, false
	}
	e, err := evidence.New([2]head.Head{q.Head, rival}, rival.Size(), [2]head.Hash{q.Head.Root(), rival.Root()}, [2]head.Proof{})
	return e, err == nil
}

// ticketFor makes a hand-in's ticket. That keeps the proofs from the almanac, since no receipt will bring them.
func (r *Relay) ticketFor(in intake.HandIn, recalled []int, results []api.Result) *ticket {
	t := newTicket(in, r.public)
	for _, i := range recalled {
		t.slots[i].settled = true
	}
	t = r.tickets.name(t)
	for _, i := range recalled {
		grain, _ := in.Pollen.Of(in.Heads[i].LogID())
		r.tickets.note(t, i, finding{bridge: &mirror.Bridge{From: in.Heads[i].Tree(), To: grain.Head.Tree(), Proof: slices.Clone(results[i].Proof)}})
	}
	return t
}
