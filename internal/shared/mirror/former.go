package mirror

import (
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

// openTip takes a former key only for a log that has no other.
func (s *Set) openTip(raw []byte) (head.Head, error) {
	d := s.env.Directory.Get()
	tip, err := d.Logs().Open(raw)
	if err != nil && s.options.Auditor {
		if former, err := d.Known().Open(raw); err == nil && !d.Lists(former.LogID()) {
			return former, nil
		}
	}
	return tip, err
}
