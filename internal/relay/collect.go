package relay

import (
	"encoding/json"
	"slices"
	"unsafe"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// slotBytes is about the memory of a slot without its finding.
const slotBytes = 96

// A slot is one head of a ticket.
type slot struct {
	log     head.LogID
	tree    head.Tree
	valid   bool
	settled bool
	finding
}

// A finding is what a receipt, or the hand-in's own answer, said of a head. One that is held and has
// evidence is a side of a fork, and nobody knows yet which side is the public one.
type finding struct {
	held     bool
	bridge   *mirror.Bridge
	evidence json.RawMessage
}

func (f finding) conflicts() bool { return f.evidence != nil && !f.held }

func (f finding) size() int {
	if f.bridge == nil {
		return cap(f.evidence)
	}
	return cap(f.evidence) + (cap(f.bridge.Proof)+4)*len(head.Hash{})
}

func newTicket(in intake.HandIn, public knowledge) *ticket {
	t := &ticket{client: visitor.Of(in.Client), full: in.Pollen.IsFull, slots: make([]slot, len(in.Heads))}
	for i, h := range in.Heads {
		if !h.IsZero() {
			t.slots[i] = slot{log: h.LogID(), tree: h.Tree(), valid: true, settled: public.Settled(h)}
		}
	}
	return t
}

// findingOf takes from a receipt what a client may be shown. Evidence that does
// not verify against h leaves the head held. A bridge is verified where it is used.
func findingOf(h head.Head, r receipt.Receipt, logs *head.Logs) finding {
	if r.Evidence == nil {
		return finding{held: r.Held, bridge: r.Bridge}
	}
	e, err := evidence.Parse(logs, r.Evidence)
	heads := e.Heads()
	if err != nil || e.Origin() != h.Origin() || !slices.ContainsFunc(heads[:], func(named head.Head) bool { return named.Tree() == h.Tree() }) {
		return finding{held: true}
	}
	encoded, _ := e.MarshalJSON() // Only the zero Evidence fails.
	return finding{held: r.Held, evidence: encoded}
}

// Collect implements intake.Backend.
func (r *Relay) Collect(id string, skip ...int) ([]api.Collected, bool) {
	t, slots := r.tickets.find(id)
	if t == nil {
		return nil, false
	}
	heads, pollen, waiting := make([]api.Collected, len(slots)), r.Pollen(), false
	if t.full {
		pollen = pollen.Full()
	}
	var room extras
	for i, s := range slots {
		if slices.Contains(skip, i) {
			heads[i].State = api.Skipped
			continue
		}
		got := r.collected(s, pollen)
		if extra := len(got.Evidence) + len(got.Common); extra == 0 || room.admits(s.log) {
			heads[i], room.bytes = got, room.bytes+extra
		} else {
			heads[i].State = api.Waiting // until the client hands it in among fewer
		}
		waiting = waiting || s.valid && heads[i].State == api.Waiting || heads[i].State == api.Held
	}
	if !waiting {
		r.tickets.markServed(t)
	}
	return heads, true
}

// collected builds the proof anew each time, since the pollen moves on.
func (r *Relay) collected(s slot, pollen *intake.Pollen) api.Collected {
	if s.held { // A head has only one receipt, and its fork may have been proven since.
		if s.evidence == nil {
			s.evidence = r.public.EvidenceOnTree(s.log, s.tree)
		}
		s.held = s.evidence == nil || !r.Conflicts(s.log, s.tree)
	}
	if s.conflicts() {
		return api.Collected{State: api.Conflicting, Evidence: s.evidence}
	}
	if grain, ok := pollen.Of(s.log); ok && s.valid {
		if proof, ok := r.public.prover.prove(s.tree, s.bridge, grain); ok {
			common := unsafe.String(unsafe.SliceData(grain.Note), len(grain.Note)) // Pollen is never modified.
			c := api.Collected{State: api.Consistent, Common: common, Proof: proof}
			if !s.settled && r.public.OverBudget(s.log) {
				c.Reason = api.HeadRate
			}
			return c
		}
	}
	if s.evidence == nil && s.bridge != nil { // Its first home may follow another branch.
		s.evidence = r.public.EvidenceAgainstTree(s.log, s.tree)
	}
	if s.evidence != nil { // Released clients read evidence only beside this state.
		return api.Collected{State: api.Conflicting, Reason: api.Unresolved, Evidence: s.evidence}
	}
	if s.held {
		return api.Collected{State: api.Held}
	}
	return api.Collected{State: api.Waiting}
}
