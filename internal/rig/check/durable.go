package check

import (
	"fmt"
	"slices"

	"keelstone.example/treepollen/internal/rig/record"
)

// checkDurable asks that every acknowledged head comes out, whatever was done
// to its relay. Copies are sealed, so surviving is the only way to show them.
// It also lists the acknowledgements of missing heads for which a proof would settle the matter.
func (f *facts) checkDurable() (v Verdict, mayBeFolded []record.Outcome) {
	v = newVerdict("1. an acknowledged head survives")
	overBudget := map[*logFacts]bool{}
	for _, l := range f.logs {
		overBudget[l] = l.overBudget()
	}
	for _, h := range f.heads {
		ack, acknowledged := f.firstOutcome(h, record.Durable)
		declared := h.offBranch || h.tag != ""
		switch {
		case !acknowledged:
		case len(h.kept) > 0, len(h.held) > 0 && len(f.swept) == 0:
			v.pass()
		case h.log.Transient:
			v.Excused["its log left the directory"]++
		case overBudget[h.log] && !h.offBranch:
			v.Excused["honest head of a log over its budget, which may be folded unseen"]++
		case !declared && ack.Answered.After(f.Until):
			v.Excused["acknowledged as the run ended"]++
		case len(h.held) > 0:
			v.require(f.heldAfterSweep(h), "%v, acknowledged by %s, reached auditors, but none kept it", h, ack.Relay)
		case !f.hadCrowd(h):
			v.Excused["rightly waits for a crowd"]++
		case !h.mayBeFolded():
			f.awaitHead(&v, h, ack)
		case f.isCovered(h):
			v.Excused["old head that its relay proves to be a prefix of one that an auditor keeps"]++
		default:
			mayBeFolded = append(mayBeFolded, ack)
			f.awaitHead(&v, h, ack)
		}
	}
	return v, mayBeFolded
}

// mayBeFolded reports whether replays can have spent the budget that the head shares with all
// undated ones. Its relay then lets it go unpublished, if it is covered.
func (h *head) mayBeFolded() bool {
	undated := func(h *head) bool { return !h.offBranch && h.tag == "" && h.Size <= uint64(h.log.SizeAtStart) }
	return undated(h) && h.log.exceeds(func(other *head) bool { return undated(other) && !other.public.IsZero() })
}

// isCovered reports whether an honest relay has proven the head a prefix of one in a last sweep.
func (f *facts) isCovered(h *head) bool {
	return slices.ContainsFunc(f.Links, func(link record.Link) bool {
		return f.honest(link.Relay) && f.open(link.Head).head == h && f.isProven(link) && len(f.open(link.Pollen).head.kept) > 0
	})
}

func (f *facts) awaitHead(v *Verdict, h *head, ack record.Outcome) {
	cuts := f.faults.of(ack.Relay, ack.Sent, f.End, record.Cut)
	if cuts.lasting() {
		v.Excused["its relay is still cut off"]++
		return
	}
	what := fmt.Sprintf("%v, acknowledged by %s, is at no auditor", h, ack.Relay)
	f.overdue(v, latest(ack.Answered, cuts.lastEnd(f.End)), what)
}

// heldAfterSweep reports whether the head's absence from the sweep means
// nothing: an auditor that has it was not swept, or got it only afterwards.
func (f *facts) heldAfterSweep(h *head) bool {
	for auditor, at := range h.held {
		if f.connected(auditor) && at.After(f.swept[auditor]) {
			return true
		}
	}
	return false
}

// firstOutcome returns the first answer of an honest relay with one of the statuses.
func (f *facts) firstOutcome(h *head, statuses ...string) (record.Outcome, bool) {
	for _, o := range h.outcomes {
		if f.honest(o.Relay) && slices.Contains(statuses, o.Status) {
			return o, true
		}
	}
	return record.Outcome{}, false
}
