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
