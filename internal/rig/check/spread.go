package check

import (
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/record"
)

// checkSpread asks more than promise 1: once an acknowledged head is published, or unresolved for good,
// each connected auditor gets it, and still has it in the end.
func (f *facts) checkSpread() Verdict {
	v := newVerdict("every connected auditor gets and keeps each published head")
	for _, l := range f.logs {
		for _, h := range l.heads {
			ack, acknowledged := f.firstOutcome(h, record.Durable)
			switch {
			case !acknowledged || !h.published && !h.staysUnresolved() || l.hasLeft(f.End): // promise 1 judges these
			case l.Withholds && !h.offBranch && !h.sampled:
				v.Excused["honest head that may be unresolved, and is outside the sample"]++
			case f.mayBeFolded(h):
				v.Excused[folded]++
			default:
				for _, auditor := range f.auditors {
					f.followHead(&v, h, ack, auditor)
				}
			}
		}
	}
	return v
}

// staysUnresolved reports whether a head waits for a proof that its log keeps back.
func (h *head) staysUnresolved() bool {
	return h.log.Withholds && h.unresolved && !h.widespread && !h.shownConsistent()
}

func (l *logFacts) hasLeft(by time.Time) bool { return !l.Left.IsZero() && l.Left.Before(by) }

func (f *facts) followHead(v *Verdict, h *head, ack record.Outcome, auditor string) {
	swept := f.swept[auditor]
	had := !h.held[auditor].IsZero() && (h.listed[auditor] || !h.staysUnresolved())
	if had && (h.kept[auditor] || h.held[auditor].After(swept)) {
		v.pass()
		return
	}
	// A head may be public on the far side of anybody's partition.
	delays := f.faults.of(auditor, h.public, f.End, outages...)
	for holder := range h.held {
		delays = append(delays, f.faults.of(holder, h.public, f.End, record.Cut)...)
	}
	start, asked := latest(h.public, delays.lastEnd(f.End)), earliest(swept, f.End)
	switch {
	case delays.lasting():
		v.Excused["case of an auditor that is down or cut off from the head"]++
	case h.public.After(f.Until) && (!h.published || asked.Sub(h.public) < spreadTime):
		v.Excused["public as the run ended"]++
	case had && len(f.faults.of(auditor, h.public, f.End, record.DiskLost)) == 0:
		v.fail("%s had %v, and lost it with its disk intact", auditor, h)
	default:
		f.overdue(v, start, fmt.Sprintf("%s lacks %v, acknowledged by %s,", auditor, h, ack.Relay))
	}
}

// readTime is how soon after a status the observer has usually read the evidence that it counts.
const readTime = time.Second

// passOnTime is how long an auditor has had a piece of evidence before its peers surely do.
const passOnTime = 5 * time.Second

// checkReportsStand looks for an auditor that says it is ready, and has gone
// back on what it reported: it lost something, or answers before it has caught up.
func (f *facts) checkReportsStand() Verdict {
	v := newVerdict("a ready auditor never takes back a report")
	history := map[[2]string][]record.Status{}
	for _, s := range slices.SortedStableFunc(slices.Values(f.Statuses), func(a, b record.Status) int { return a.At.Compare(b.At) }) {
		l, key := f.logs[s.Origin], [2]string{s.Node, s.Origin}
		if l == nil || l.hasLeft(s.At) || s.CatchingUp || !f.honest(s.Node) {
			continue
		}
		if before, found := f.mustRemember(history[key], s); found && (before.Forks > 0 || before.OverBudget) {
			f.compareReports(&v, l, before, s)
		}
		history[key] = append(history[key], s)
	}
	f.checkEvidenceKept(&v)
	return v
}

// checkEvidenceKept asks that an auditor's last sweep still proves each fork that it once did.
func (f *facts) checkEvidenceKept(v *Verdict) {
	for _, s := range f.Sightings {
		if !s.Final || s.Via != record.ViaForks || !f.honest(s.Node) {
			continue
		}
		named := map[reference.Tree]bool{}
		for _, ref := range s.Refs {
			for _, note := range f.evidence[ref].Heads {
				named[f.open(record.RefOf([]byte(note))).Tree] = true
			}
		}
		for _, h := range f.heads {
			since := h.log.proofs[s.Node][h.Tree]
			switch losses := f.faults.of(s.Node, since, s.At, record.DiskLost); {
			case !h.offBranch || since.IsZero() || h.log.hasLeft(s.At):
			case len(losses) > 0 && (h.log.split || !f.connected(s.Node)):
				v.Excused["evidence on a lost disk, at an auditor that is cut off or may have changed branch"]++
			default:
				v.require(named[h.Tree], "%s proved the fork of %v, and no longer does", s.Node, h)
			}
		}
	}
}

// mustRemember returns the last of the earlier statuses that the auditor can be
// held to. A lost disk may take with it what no peer had yet.
func (f *facts) mustRemember(earlier []record.Status, now record.Status) (record.Status, bool) {
	for _, before := range slices.Backward(earlier) {
		losses := f.faults.of(now.Node, before.At, now.At, record.DiskLost)
		if !slices.ContainsFunc(losses, func(loss record.Fault) bool {
			return loss.From.Sub(before.At) < passOnTime || len(f.faults.of(now.Node, before.At, now.At, record.Cut)) > 0
		}) {
			return before, true
		}
	}
	return record.Status{}, false
}

func (f *facts) compareReports(v *Verdict, l *logFacts, before, now record.Status) {
	if len(f.faults.of(now.Node, before.At, now.At, record.DiskLost)) > 0 {
		before.Forks = min(before.Forks, l.leastPieces(before))
	}
	lapsed := before.OverBudget && !now.OverBudget && now.At.Sub(before.At) < time.Hour/2
	v.require(now.Forks >= before.Forks && !lapsed, "%s went from %d forks of %q (over budget: %t) to %d (%t) at %s",
		now.Node, before.Forks, now.Origin, before.OverBudget, now.Forks, now.OverBudget, now.At.Format("15:04:05.000"))
}

// leastPieces is how few pieces of evidence can prove all that an auditor did at the time of a status.
// On a new disk it may get other pieces, and one can set two victims' heads of one size against each other.
func (l *logFacts) leastPieces(s record.Status) int {
	if l.split { // the other branch needs other pieces
		return 1
	}
	sizes := map[uint64]bool{}
	for _, h := range l.heads {
		if since := l.proofs[s.Node][h.Tree]; h.offBranch && !since.IsZero() && since.Before(s.At.Add(readTime)) {
			sizes[h.Size] = true
		}
	}
	return max(len(sizes), (s.Forks+1)/2)
}
