package check

import (
	"fmt"
	"slices"

	"keelstone.example/treepollen/internal/rig/record"
)

// checkDurable asks that every acknowledged head comes out, whatever was done
// to its relay. Copies are sealed, so surviving is the only way to show them.
func (f *facts) checkDurable() Verdict {
	v := newVerdict("1. an acknowledged head survives")
	for _, h := range f.heads {
		ack, acknowledged := f.firstOutcome(h, record.Durable)
		declared := h.offBranch || h.tag != ""
		switch {
		case !acknowledged:
		case len(h.kept) > 0, len(h.held) > 0 && len(f.swept)+len(f.Lookups) == 0:
			v.pass()
		case h.log.hasLeft(f.End) && len(h.held) > 0:
			v.pass()
		case h.log.hasLeft(f.End) && !f.wasOverdueBy(h, h.log.Left):
			v.Excused["on its way when its log left the directory"]++
		case f.mayBeFolded(h):
			v.Excused[folded]++
		case f.isCoveredTag(h):
			v.Excused["kept back as a tag of a reported log, for a public head that covers it"]++
		case !declared && ack.Answered.After(f.Until):
			v.Excused["acknowledged as the run ended"]++
		case f.lostWithItsHomes(h):
			v.Excused[homesLost]++
		case len(h.held) > 0 && !h.published && f.onlyBeyondACut(h):
			v.Excused["shown only by an auditor that is cut off from those asked last"]++
		case len(h.held) > 0 && !h.published && !h.missed:
			v.wait("%v reached an auditor, and no auditor answered for it in the last sweep", h)
		case len(h.held) > 0:
			v.require(f.heldAfterSweep(h), "%v, acknowledged by %s, reached auditors, but none kept it", h, ack.Relay)
		case !f.hadCrowdBy(h, f.End):
			v.Excused["rightly waits for a crowd"]++
		default:
			f.awaitHead(&v, h, ack)
		}
	}
	return v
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
