package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

const folded = "covered head in a run that outlasts the window"

// mayBeFolded reports whether nodes were free to drop a head for one that covers it: it was a
// window old, and they can have had its proof. No fork's head is covered.
func (f *facts) mayBeFolded(h *head) bool {
	if !h.log.Folds || h.offBranch {
		return false
	}
	arrived, known := f.arrivalOf(h)
	// Auditors may have polled it a little before the record has it.
	isOldBy := func(t time.Time) bool { return !known || t.Sub(arrived) >= h.log.Window-passOnTime }
	switch {
	case !isOldBy(f.End):
		return false
	case h.shownConsistent() || !h.log.Dark.IsZero() && h.log.provesForkAt(h.Size):
		return true
	case len(h.held) > 0:
		// An unresolved head can be proven and dropped between two look-ups, but not if nobody has its hashes.
		// Most of a dark log's proofs go into the mirrors a window later, as their heads are folded, or a little after that.
		tooLate := known && !h.log.Dark.IsZero() && arrived.Sub(h.log.Dark) > 2*h.log.Window
		return !tooLate || !h.staysUnresolved() || f.keepsRootOf(h) ||
			slices.ContainsFunc(f.auditors, func(auditor string) bool { return !h.listed[auditor] })
	}
	// Look-ups begin at the acknowledgement. They miss only a head that was nearly a window old by then,
	// or one that came and went while they were held up. That has left its root.
	ack, _ := f.firstOutcome(h, record.Durable)
	missable := isOldBy(ack.Answered) || isOldBy(ack.Answered.Add(h.unwatched)) && f.keepsRootOf(h)
	return missable && f.ticketCannotTell(h, f.End)
}

// keepsRootOf reports whether an auditor has in the end what folding leaves of a head. Another home's spool or
// another head's proof can prove it at any time, and one that is a window old by then is folded at once.
func (f *facts) keepsRootOf(h *head) bool {
	return slices.ContainsFunc(f.Roots, func(r record.Root) bool {
		return r.Size == h.Size && r.Origin == h.Origin && slices.Equal(r.Hash, h.Root[:]) && f.honest(r.Node)
	})
}

// arrivalOf returns when the network first had a head, if the record has all its hand-ins.
func (f *facts) arrivalOf(h *head) (_ time.Time, known bool) {
	if len(h.outcomes) == 0 || f.Replays || !record.InSample(f.Blobs[h.outcomes[0].Head], h.log.FollowOneIn) {
		return time.Time{}, false
	}
	return earliest(h.outcomes[0].Sent, h.public), true
}

// provesForkAt reports whether some evidence has a head of that size, and so an auditor had the honest root there.
// Nothing looks for the honest head of a rival, since the fork is to show that it was kept. A live log would give that root anyway.
func (l *logFacts) provesForkAt(size uint64) bool {
	for _, trees := range l.proofs {
		for tree := range trees {
			if tree.Size == size {
				return true
			}
		}
	}
	return false
}

// checkFolding keeps a run that is meant to fold from passing without that.
func (f *facts) checkFolding() Verdict {
	v := newVerdict("covered heads are dropped after the window")
	for origin, l := range f.logs {
		if l.Folds && len(f.Lookups) > 0 {
			dropped := slices.ContainsFunc(l.heads, func(h *head) bool { return !h.proven.IsZero() && h.missed })
			v.require(dropped, "no head of %q was dropped", origin)
		}
	}
	return v
}
