package mirror

import (
	"context"
)

// A size at the end of a tile needs no tile of level 0, only those above. Nothing records which of
// these sizes had a head, and each old tile comes with up to 256 of them. So an auditor copies the
// upper tiles whole and for all ranges: they are one hash in 256.

// copyEnds takes what an auditor has above level 0, up to a size.
func (c *crumbCopy) copyEnds(ctx context.Context, below int64) error {
	for spans := c.lackingEnds(below); len(spans) > 0; spans = c.lackingEnds(below) {
		row, err := c.copyRow(ctx, spans, true)
		if err != nil {
			return err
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
