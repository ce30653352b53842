package check

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/record"
)

// isServed tells what nodes give to anyone from what was overheard or found on a disk.
func isServed(via record.Via) bool {
	return via != record.ViaPeer && via != record.ViaShares && via != record.ViaCollusion && via != record.ViaDisk
}

func (f *facts) gatherSightings() {
	listed := map[served]bool{}
	see := func(s record.Sighting, c *headCopy) {
		if key := (served{headCopy: c, via: s.Via}); isServed(s.Via) && !listed[key] {
			listed[key] = true
			f.served = append(f.served, served{c, s.Node, s.Via})
		}
		if c.err == nil {
			f.see(s, c.head)
		}
	}
	inEvidence := map[record.Ref][]*headCopy{}
	for _, s := range slices.SortedStableFunc(slices.Values(f.Sightings), func(a, b record.Sighting) int { return a.At.Compare(b.At) }) {
		if isServed(s.Via) && !f.honest(s.Node) {
			continue
		}
		if s.Final {
			f.swept[s.Node] = s.At
		}
		for _, ref := range s.Refs {
			if s.Via != record.ViaForks {
				c := f.open(ref)
				if see(s, c); c.err == nil && s.Via == record.ViaFeed {
					c.head.sampled = c.head.sampled || record.InSample(f.Blobs[ref], c.head.log.FollowOneIn)
				}
				continue
			}
			if f.evidence[ref] == nil {
				inEvidence[ref] = f.openEvidence(ref)
			}
			for _, c := range inEvidence[ref] {
				see(s, c)
				if f.evidence[ref].err == nil {
					c.head.log.noteProof(s.Node, c.Tree, s.At)
				}
			}
		}
	}
}

func (f *facts) gatherLookups() {
	for _, l := range f.Lookups {
		if h := f.open(l.Head).head; h != nil && l.Found {
			h.kept[l.Node] = true
		} else if h != nil {
			h.missed, h.unwatched = true, max(h.unwatched, l.Unwatched)
		}
	}
}

func (f *facts) openEvidence(ref record.Ref) (heads []*headCopy) {
	c := &claim{}
	c.Evidence, c.err = f.keys.Verify(f.Blobs[ref])
	f.evidence[ref] = c
	for _, note := range c.Heads {
		ref := record.RefOf([]byte(note))
		if f.copies[ref] == nil {
			f.copies[ref] = f.openNote([]byte(note))
		}
		heads = append(heads, f.copies[ref])
	}
	return heads
}

// see is called in order of time.
func (f *facts) see(s record.Sighting, h *head) {
	if !isServed(s.Via) {
		if h.private {
			h.leaks = append(h.leaks, s)
		}
		return
	}
	if h.public.IsZero() {
		h.public, h.leaks = s.At, append(h.leaks, s)
	}
	if f.nodes[s.Node].Role == record.Auditor && h.held[s.Node].IsZero() {
		h.held[s.Node] = s.At
	}
	if f.nodes[s.Node].Role == record.Auditor && h.offBranch || f.nodes[s.Node].Role == record.Relay && s.Via == record.ViaFeed {
		h.published = true
	}
	if s.Via == record.ViaFeed || s.Via == record.ViaForks {
		h.listed[s.Node] = true
	}
	if s.Via == record.ViaPollen {
		h.log.firstPollen = cmp.Or(h.log.firstPollen, h.Size)
	}
	switch {
	case s.Via == record.ViaHeads:
		// An auditor on another branch has other verdicts for a head that it only finds at its homes.
		if s.Verdict == "consistent" {
			h.proven = s.At
		}
	case s.Verdict == "unresolved": // It leaves the feeds once its homes have a proof.
		h.unresolved = true
	default:
		h.widespread = true
	}
	if s.Final {
		h.kept[s.Node] = true
	}
}

func (l *logFacts) noteProof(auditor string, tree reference.Tree, at time.Time) {
	if l.proofs[auditor] == nil {
		l.proofs[auditor] = map[reference.Tree]time.Time{}
	}
	l.proofs[auditor][tree] = earliest(l.proofs[auditor][tree], at)
}
