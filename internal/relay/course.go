package relay

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// knowledge is what is public. None of it depends on a hand-in, so a head that is
// pending here takes the course of one never seen.
type knowledge interface {
	Settled(head.Head) bool
	// HasCopies reports whether the neighbours of this relay still had a settled head when they were last heard.
	HasCopies(head.Head) bool
	Check(head.LogID, head.Tree) ledger.Verdict
	OverBudget(head.LogID) bool
	HasForked(head.LogID) bool
	// Covered reports whether the mirror proves h a prefix of a settled head.
	Covered(head.Head) bool
	// Nearing reports whether the mirror will be able to judge h once it has grown.
	Nearing(head.Head) bool
}

// A course is what a relay does with a valid head. One that is neither refused nor sealed is settled:
// it is acknowledged once neighbours vouch for its copies, and else it is sealed and goes up.
type course struct {
	refuse bool // as a tag, with a common head to hold instead
	accuse bool // the answer has the evidence
	seal   bool // it is durable only once it is in custody
	up     bool // through the mix to the auditors
	urgent bool // ahead of everything else
	wait   bool // but first for a grace, in which the mirror may show it to be a tag
}

// A link says whether the mirror has given a head's client its proof to the pollen.
type link int

const (
	unasked link = iota
	proven
	unproven
)

// courseOf decides the whole course of a head that has not ended in the almanac (recall.go).
func courseOf(h head.Head, public knowledge, toPollen link) course {
	log, settled := h.LogID(), public.Settled(h)
	if settled && toPollen == unasked && !public.HasForked(log) {
		return course{}
	}
	verdict := ledger.Consistent
	if toPollen != proven {
		verdict = public.Check(log, h.Tree())
	}
	switch {
	case settled:
		// Only a receipt can prove a head that has outlived its hashes here.
		return course{accuse: verdict == ledger.Conflicting, up: toPollen == unproven && verdict == ledger.Unresolved}
	case verdict == ledger.Conflicting:
		return course{accuse: true, seal: true, up: true, urgent: true}
	case !public.OverBudget(log):
		return course{seal: true, up: true}
	case public.Covered(h):
		return course{refuse: true}
	default:
		// Refusing never hides a fork: what the mirror cannot judge goes up in the end.
		return course{seal: true, up: true, wait: verdict == ledger.Consistent || public.Nearing(h)}
	}
}

// isSafe reports whether a head needs no custody, even without a receipt.
func isSafe(h head.Head, public knowledge) bool {
	if public.Settled(h) {
		return public.HasCopies(h)
	}
	return public.OverBudget(h.LogID()) && public.Covered(h)
}

// isDone reports whether a receipt could add nothing, for the network or for a ticket.
func isDone(h head.Head, public knowledge) bool {
	return isSafe(h, public) && public.Check(h.LogID(), h.Tree()) == ledger.Consistent
}
