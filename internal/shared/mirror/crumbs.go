package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/source"
)

// Crumbs are the tiles and paths that were fetched for old heads. Only their homes
// keep them. An auditor whose branch is new, as after a lost disk, or whose ranges
// have changed, goes once through what each of the others has, and copies those of
// its own ranges.

// crumbsPerCall fit in a page together with their paths.
const crumbsPerCall = pageHashes / (tileWidth + pathHashes)

// oweVisits records that every other auditor is still to be asked for crumbs.
func (m *Mirror) oweVisits() {
	if !m.set.options.Auditor || m.set.options.Home == nil {
		return
	}
	var batch kv.Batch
	for _, name := range m.set.Sources() {
		batch.Set(m.shelf.key(kindVisit, []byte(name)), nil)
	}
	m.shelf.store.Write(&batch)
	m.set.begun.Raise()
}

// SetRanges names the ranges for which Options.Home is true from now on.
func (s *Set) SetRanges(name string) {
	if last := s.ranges.Swap(&name); last == nil || *last != name {
		s.begun.Raise()
	}
}

// followRanges owes the visits again if they were made for other ranges.
func (m *Mirror) followRanges(ranges string) {
	key := m.shelf.key(kindRanges)
	last, known := m.shelf.store.Get(key)
	if known && string(last) == ranges {
		return
	}
	if known {
		m.oweVisits()
	}
	var batch kv.Batch
	batch.Set(key, []byte(ranges))
	m.shelf.store.Write(&batch)
}

// reclaim makes the visits that are owed, and tries ever more rarely those that fail.
func (s *Set) reclaim(ctx context.Context) {
	for pause := time.Duration(0); ; {
		if ranges := s.ranges.Load(); ranges != nil {
			for _, m := range s.all() {
				m.followRanges(*ranges)
			}
		}
		for _, name := range s.Sources() {
			if s.visit(peer.Brief(ctx), name) && !clock.Sleep(ctx, s.timing().Poll) {
				return
			}
		}
		if slices.ContainsFunc(s.all(), (*Mirror).isBare) { // Nothing tells when its log is back.
			pause = 0
		}
		pause = min(2*pause+s.timing().Grace/4, maxBackfillPause)
		if !s.begun.Wait(ctx, pause) {
			return
		}
	}
}

// visit asks one auditor about each log that is owed, and reports whether any was.
func (s *Set) visit(ctx context.Context, name string) bool {
	owed := slices.DeleteFunc(s.all(), func(m *Mirror) bool {
		_, owes := m.shelf.store.Get(m.shelf.key(kindVisit, []byte(name)))
		return !owes
	})
	worth, _ := s.worthAsking(ctx, name, owed, true) // The visits stay owed.
	for _, m := range worth {
		if err := m.copyCrumbs(ctx, name); err == nil {
			m.endVisit(name)
		} else if !errors.Is(err, errUnlinked) {
			break
		}
	}
	return len(owed) > 0
}

func (m *Mirror) endVisit(auditor string) {
	var done kv.Batch
	done.Delete(m.shelf.key(kindVisit, []byte(auditor)))
	m.shelf.store.Write(&done)
}

// copyCrumbs takes an auditor's old tiles of this one's ranges, and the roots at the ends of all others.
// If some hang from nothing here, it takes the rest, and returns errPartlyLinked.
func (m *Mirror) copyCrumbs(ctx context.Context, from string) error {
	sparse, c := m.sparse(ctx), crumbCopy{Mirror: m, from: from}
	for _, s := range slices.Backward(sparse) {
		if err := c.copyTiles(ctx, s.Lo/tileWidth, s.Hi/tileWidth+1); err != nil {
			return err
		}
	}
	if err := c.copyEnds(ctx, sparse[len(sparse)-1].Hi); err != nil || !c.isPartial {
		return err
	}
	return errPartlyLinked
}

// crumbCopy is one pass through another auditor's crumbs.
type crumbCopy struct {
	*Mirror
	from      string
	isPartial bool
}

// copyRow asks for some hashes, and keeps those that hang from the branch. The newest need not, since the two tips differ.
func (c *crumbCopy) copyRow(ctx context.Context, spans spanSet, ends bool) (Row, error) {
	row, err := c.getHashes(ctx, c.from, HashesRequest{Log: c.shelf.log, Spans: spans, Crumbs: true, Ends: ends})
	if err != nil {
		return row, err
	}
	linked := c.update(0, func() bool {
		p, ok := row.patch(c.branch)
		if !ok || len(p.tiles) == 0 {
			return ok
		}
		touches := c.branch.graft(p)
		owed := spans.within(span{0, min(max(c.agedSize(), c.began), c.branch.size())})
		c.isPartial = c.isPartial || !c.branch.hasPieces(row, owed)
		return touches
	})
	if !linked {
		return row, errUnlinked
	}
	return row, nil
}

// isBare reports whether the branch is only a root, as when it begins at a pledge. Nothing can hang from it yet.
func (m *Mirror) isBare() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.branch.frontier() == 0 && m.branch.size() > 0
}

// sparse returns the entries of which only homes may have the hashes: those before the branch began, and its gaps.
func (m *Mirror) sparse(ctx context.Context) []span {
	// A log that gives only proofs, or once did, is sparse throughout.
	if tip, begun := m.Tip(); begun && (!source.HasTiles(tip.Log()) || m.wasUntiled(ctx)) {
		return []span{{0, tip.Size()}}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return append([]span{{0, m.began}}, m.gaps.within(span{m.began, m.branch.size()})...)
}

func (c *crumbCopy) copyTiles(ctx context.Context, first, below int64) error {
	for below > first {
		indexes, err := c.listCrumbs(ctx, c.from, below)
		if err != nil {
			return err
		}
		if below = 0; len(indexes) == crumbsPage {
			below = indexes[crumbsPage-1]
		}
		indexes = slices.DeleteFunc(indexes, func(index int64) bool { return index < first || c.needsNoCrumb(index) })
		for chunk := range slices.Chunk(indexes, crumbsPerCall) {
			var spans spanSet
			for _, index := range chunk {
				spans.add(place{0, index}.entries())
			}
			if _, err := c.copyRow(ctx, spans, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// listCrumbs returns indexes that fall from below.
func (m *Mirror) listCrumbs(ctx context.Context, from string, below int64) ([]int64, error) {
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	indexes, err := ListCrumbs.Call(callCtx, m.set.env.Net, from, CrumbsRequest{Log: m.shelf.log, Below: below})
	if err != nil {
		return nil, err
	}
	for i, index := range indexes {
		if index < 0 || index >= below || i >= crumbsPage {
			return nil, errBadRequest
		}
		below = index
	}
	return indexes, pace(ctx, began, len(indexes)/lookupsPerTile/crumbsPerShare)
}

func (m *Mirror) needsNoCrumb(index int64) bool {
	at := place{0, index}
	if !m.set.options.Home(m.shelf.log, at.offset(1)) {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.branch.tileAt(at).denseWidth() == tileWidth
}
