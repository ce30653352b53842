package check

import "keelstone.example/treepollen/internal/rig/record"

// checkEvidence verifies all that auditors served as evidence, and that each
// fork in a status had some.
func (f *facts) checkEvidence() Verdict {
	v := newVerdict("3. no fork is reported without proof")
	for _, s := range f.Sightings {
		if s.Via != record.ViaForks || !f.honest(s.Node) {
			continue
		}
		for _, ref := range s.Refs {
			e := f.evidence[ref]
			v.require(e.err == nil, "%s served false evidence against %q: %v", s.Node, e.Origin, e.err)
		}
	}
	for _, s := range f.Statuses {
		switch l := f.logs[s.Origin]; {
		case l == nil || !f.honest(s.Node):
		case s.Forks == 0:
			v.pass()
		case l.forks == 0:
			v.fail("%s reports %d forks of %q, which never forked", s.Node, s.Forks, s.Origin)
		case !f.swept[s.Node].IsZero() && len(f.faults.of(s.Node, s.At, f.End, record.DiskLost)) == 0:
			v.require(len(l.proofs[s.Node]) > 0, "%s reports %d forks of %q, but served no evidence", s.Node, s.Forks, s.Origin)
		}
	}
	return v
}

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
			v.require(s.Verdict == truth || s.Verdict == provisional, "%s calls %v %s, but it is %s", s.Node, h, s.Verdict, truth)
		}
	}
	return v
}
