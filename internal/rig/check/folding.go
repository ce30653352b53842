package check

import "slices"

const folded = "covered head in a run that outlasts the window"

// mayBeFolded reports whether nodes were free to drop a head for one that covers it. No fork's head
// is covered. An unresolved one can be proven and dropped between two look-ups.
func (f *facts) mayBeFolded(h *head) bool {
	return h.log.Folds && !h.offBranch && (len(h.held) > 0 || h.shownConsistent() || f.ticketCannotTell(h, f.End))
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
