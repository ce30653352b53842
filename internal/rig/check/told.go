package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// checkTold verifies all evidence that relays gave to clients.
func (f *facts) checkTold() (v Verdict, victims int) {
	v = newVerdict("evidence in an answer verifies, and sets that head against another")
	told := map[*head]bool{}
	for _, t := range f.Told {
		h := f.open(t.Head).head
		if !f.honest(t.Relay) {
			continue
		}
		e, err := f.keys.Verify(f.Blobs[t.Evidence])
		names := err == nil && h != nil && slices.ContainsFunc(e.Heads, func(note string) bool {
			named, _ := f.keys.Open([]byte(note)) // it has just been verified
			return named.Tree == h.Tree
		})
		v.require(names, "%s gave the client of %v evidence that is not about it, or false (%v)", t.Relay, h, err)
		if names && h.offBranch {
			told[h] = true
		}
	}
	return v, len(told)
}

// checkMarks asks that clients are told of a tagging log once every auditor reports it, and of no other.
func (f *facts) checkMarks() Verdict {
	v := newVerdict("the heads of a tagging log are marked in answers, and no others")
	for _, l := range f.logs {
		accusable, known := l.exceeds((*head).accuses), f.reportedByAll(l.Origin)
		for _, h := range l.heads {
			for _, o := range h.outcomes {
				switch {
				case !f.honest(o.Relay):
				case o.OverBudget:
					v.require(accusable, "%s marked %v, but the log kept its budget", o.Relay, h)
				case o.Status != record.Durable || h.tag == "" || known.IsZero() || o.Sent.Sub(known) < spreadTime:
				case len(f.faults.of(o.Relay, known, o.Sent, outages...)) > 0:
					v.Excused["at a relay that may have missed the report"]++
				default:
					v.fail("%s gave the tag %v a plain \"durable\" %v after every auditor reported its log", o.Relay, h, o.Sent.Sub(known).Round(time.Second))
				}
			}
		}
	}
	return v
}

// reportedByAll returns when the last auditor reported a log's rate, or zero.
func (f *facts) reportedByAll(origin string) (at time.Time) {
	reported := f.reportedBy(origin)
	for _, auditor := range f.auditors {
		if reported[auditor].IsZero() {
			return time.Time{}
		}
		at = latest(at, reported[auditor])
	}
	return at
}
