package judge

import (
	"fmt"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
)

// accuseByScout sets h against a head that the log serves, while a pledge keeps the branch from following that.
func (j *Judge) accuseByScout(h head.Head) (evidence.Evidence, bool) {
	if m := j.Mirrors.Of(h.LogID()); m != nil {
		if link, ok := m.Scouted(h.Size()); ok && link.From != h.Tree() {
			verdict, e := evidence.Judge(h, link.To, evidence.Link{Proof: link.Proof, Root: link.From.Hash})
			return e, verdict == evidence.Fork
		}
	}
	return evidence.Evidence{}, false
}

// HeldBackProblem says why the heads that some logs serve get no verdicts, if so.
func (j *Judge) HeldBackProblem() string {
	var origins []string
	for _, log := range j.env.Directory.Get().Logs().All() {
		if m := j.Mirrors.Of(log.ID()); m != nil && m.IsHeldBack() {
			origins = append(origins, log.Origin)
		}
	}
	switch {
	case len(origins) == 0:
		return ""
	case j.Mirrors.MayLackPledges():
		return "it calls no new head consistent or conflicting until it has read its last pledge: too few of the nodes that hold it answer"
	default:
		return fmt.Sprintf("it calls no new head of the logs %q consistent or conflicting: they do not link their heads to the tree that it has cosigned "+
			"or that is pinned. If that tree's key is removed, list it again for the evidence, or pin a true checkpoint", origins)
	}
}

// OffPledgeProblem names the logs whose branch may conflict with this auditor's pledge, if any.
func (j *Judge) OffPledgeProblem() string {
	var origins []string
	for _, log := range j.env.Directory.Get().Logs().All() {
		if j.Mirrors.IsOffPledge(log.ID()) {
			origins = append(origins, log.Origin)
		}
	}
	if len(origins) == 0 {
		return ""
	}
	return fmt.Sprintf("it calls no head of the logs %q consistent or conflicting: its key may have cosigned another branch than the one that it follows. "+
		"If that lasts beyond the log's next witness call, give it a new key with no overlap", origins)
}
