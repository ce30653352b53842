package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// reviewTime is how long after its tip has reached a head an auditor may still be seen with a provisional
// verdict on it. Half of that is the longest that an answer takes to reach the rig.
const reviewTime = 10 * time.Second

// checkVerdicts compares what auditors say of heads with what the rig knows.
// Where the log split the nodes, either branch may be the one that an auditor follows.
func (f *facts) checkVerdicts() Verdict {
	v := newVerdict("verdicts agree with what the log did")
	for _, s := range f.Sightings {
		if s.Verdict == "" || s.Verdict == "unresolved" || !f.honest(s.Node) {
			continue
		}
		for _, ref := range s.Refs {
			h := f.open(ref).head
			if h == nil || h.log.split {
				continue
			}
			truth, provisional := "consistent", "linked"
			if h.offBranch {
				truth, provisional = "conflicting", "contested"
			}
			if s.Verdict == provisional {
				v.require(!f.owesFinalVerdict(s.Node, h, s.At), "%s calls %v only %s, when it must know that it is %s", s.Node, h, s.Verdict, truth)
			} else {
				v.require(s.Verdict == truth, "%s calls %v %s, but it is %s", s.Node, h, s.Verdict, truth)
			}
		}
	}
	return v
}

// owesFinalVerdict is false only while the checkpoint may stand below h at this auditor, and the log can be asked for a link.
func (f *facts) owesFinalVerdict(auditor string, h *head, at time.Time) bool {
	return h.log.Unpolled || slices.ContainsFunc(f.Cosigned, func(c record.Cosigned) bool {
		// A head that only its client had is judged on arrival, if the tip has passed it by then.
		cameLater := h.private && len(h.outcomes) > 0 && h.outcomes[0].Sent.After(c.At)
		if c.Node != auditor || at.Sub(c.At) < reviewTime && !cameLater {
			return false
		}
		tip := f.open(c.Note).head
		return tip != nil && tip.log == h.log && tip.Size >= h.Size && len(f.faults.of(auditor, c.At, at, record.Paused, record.DiskLost)) == 0
	})
}
