package mirror

import (
	"context"
	"slices"
)

// A size at the end of a tile needs no tile of level 0, only those above. Nothing records which of
// these sizes had a head, and each old tile comes with up to 256 of them. So an auditor copies the
// upper tiles whole and for all ranges: they are one hash in 256.

// copyEnds takes what an auditor has above level 0, up to a size.
func (m *Mirror) copyEnds(ctx context.Context, from string, below int64) error {
	for spans := m.lackingEnds(below); len(spans) > 0; spans = m.lackingEnds(below) {
		row, err := m.getHashes(ctx, from, HashesRequest{Log: m.shelf.log, Spans: spans, Crumbs: true, Ends: true})
		if err != nil {
			return err
		}
		if !m.update(0, func() bool {
			p, ok := row.patch(m.branch)
			return ok && (len(p.tiles) == 0 || m.branch.graft(p))
		}) {
			return errUnlinked
		}
		next := max(spans[0].Lo, row.wholeFrom())
		if next >= below {
			return errBadRow
		}
		below = next
	}
	return nil
}

// lackingEnds returns the last entries below a size whose tiles of level 1 are not whole here, as many as one call can name.
func (m *Mirror) lackingEnds(below int64) (spans spanSet) {
	v := m.view.Load()
	m.shelf.scanTiles(1, 0, edgeAt(1, below).index+1, func(index int64, _ []byte) bool {
		if at := (place{1, index}); v.tileAt(at).denseWidth() == tileWidth {
			spans.add(span{at.entries().Hi, below})
			below = at.entries().Lo
		}
		return len(spans) < maxSpans
	})
	if len(spans) < maxSpans {
		spans.add(span{0, below})
	}
	return spans
}

// knownEnds lists a page of the tiles of level 0 below an index, last first, at whose end the root is known.
// Only an older release asks for that.
func (b *branch) knownEnds(below int64) (indexes []int64) {
	r := b.reader()
	var walk func(s span, withEnd bool)
	walk = func(s span, withEnd bool) {
		if s.len() < tileWidth || s.Lo/tileWidth >= below || len(indexes) == crumbsPage {
			return
		}
		if last := s.Hi/tileWidth - 1; withEnd && last < below {
			indexes = append(indexes, last)
		}
		if left, right := s.split(); s.len() > tileWidth {
			if _, opened := r.hash(right); opened {
				walk(right, false) // Its end is that of s.
				walk(left, true)
			}
		}
	}
	for _, s := range slices.Backward(subtrees(b.frontier())) {
		walk(s, true)
	}
	return indexes
}
