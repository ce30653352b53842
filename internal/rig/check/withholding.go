package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// noticeWithin is how long an auditor may go on reporting a log that has just made a head
// provable. It has to poll the log first, and the observer has to ask it.
const noticeWithin = 10 * time.Second

type span struct{ from, to time.Time }

// checkWithholding requires a cause for every moment at which a node calls a log withholding.
// The only cause that a record shows is a victim's head beyond the log's public tree.
func (f *facts) checkWithholding() Verdict {
	v := newVerdict("a log is reported as withholding only while it is")
	for _, s := range f.Statuses {
		switch {
		case !s.Withholding:
		case slices.Contains(f.MayWithhold, s.Origin):
			v.Excused["status about a log that the scenario lets nodes report"]++
		default:
			unfounded := firstGap(f.withheld(s.Node, s.Origin), span{s.At, f.statusEnd(s)})
			v.require(unfounded.IsZero(), "%s reports %q without cause at %s", s.Node, s.Origin, unfounded.Format(time.TimeOnly))
		}
	}
	return v
}

// withheld lists when a node may rightly report a log: it holds a head that clients brought
// long enough ago, and that the log's public tree has not yet reached.
func (f *facts) withheld(node, origin string) (spans []span) {
	for _, fork := range f.Forks {
		c := f.open(fork.Victim)
		if c.err == nil && c.Origin == origin && !fork.AheadUntil.IsZero() && !c.handed.IsZero() && !c.head.held[node].IsZero() {
			spans = append(spans, span{c.handed.Add(f.Withholding), fork.AheadUntil.Add(noticeWithin)})
		}
	}
	return spans
}

// statusEnd returns until when a status stood: up to the node's next word on that log, its next
// outage, or its last sweep.
func (f *facts) statusEnd(s record.Status) time.Time {
	end := earliest(f.swept[s.Node], f.End)
	for _, next := range f.Statuses {
		if next.At.After(s.At) && next.Node == s.Node && next.Origin == s.Origin {
			end = earliest(end, next.At)
		}
	}
	for _, outage := range f.faults.of(s.Node, s.At, end, record.Down, record.Paused) {
		end = earliest(end, outage.From)
	}
	return latest(end, s.At)
}

// firstGap returns the first moment of whole that none of the parts covers, or zero.
func firstGap(parts []span, whole span) time.Time {
	slices.SortFunc(parts, func(a, b span) int { return a.from.Compare(b.from) })
	for _, part := range parts {
		if part.from.After(whole.from) || part.to.Before(whole.from) {
			continue
		}
		if !part.to.Before(whole.to) {
			return time.Time{}
		}
		whole.from = part.to
	}
	return whole.from
}
