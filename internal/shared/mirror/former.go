package mirror

import (
	"slices"

	"keelstone.example/treepollen/head"
)

// An auditor keeps the mirror of a removed log, since only that has its folded heads. It idles, and
// judges nothing: only auditors that restore their disks read it.

// Kept is Of, but an auditor also has the mirrors of removed logs whose keys the directory names.
func (s *Set) Kept(id head.LogID) *Mirror {
	if !s.options.Auditor {
		return s.Of(id)
	}
	return s.among(s.env.Directory.Get().LogsFor(id), id)
}

// allKept is all for Kept.
func (s *Set) allKept() (mirrors []*Mirror) {
	for _, log := range s.env.Directory.Get().Known().All() {
		if m := s.Kept(log.ID()); m != nil {
			mirrors = append(mirrors, m)
		}
	}
	return mirrors
}

// openTip takes a former key only for restoring: from this node's disk, or from one auditor to another.
func (s *Set) openTip(raw []byte, restoring bool) (head.Head, error) {
	d := s.env.Directory.Get()
	tip, err := d.Logs().Open(raw)
	if err != nil && restoring {
		if former, err := d.Known().Open(raw); err == nil {
			return former, nil
		}
	}
	return tip, err
}

// hasFormerKey reports whether a tip's log is listed, but not its key, which may have been stolen.
func (s *Set) hasFormerKey(tip head.Head) bool {
	logs := s.env.Directory.Get().Logs()
	if log, listed := logs.ByID(tip.LogID()); !listed || log == tip.Log() {
		return false
	}
	_, err := logs.Open(tip.Bytes())
	return err != nil
}

// heedsKeyOf lets a former key restore a branch that a disk has lost, but move no other. A pin that
// stands in for the pledge does not tell that branch from a thief's. It needs the lock.
func (m *Mirror) heedsKeyOf(tip head.Head) bool {
	pledged, isBelowPledge := m.pledgeAhead()
	restores := (m.branch.tip.IsZero() || isBelowPledge) && (!slices.Contains(m.pins, pledged) || tip.Tree() == pledged)
	return restores || !m.set.hasFormerKey(tip)
}
