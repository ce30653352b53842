package mirror

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/peer"
)

const (
	// backfillRate is the tiles a second that an auditor copies from its peers:
	// 1 MiB/s, or two weeks of the busiest real log in 71 minutes.
	backfillRate = 128
	// callCost is what even an empty page counts for, in tiles.
	callCost = 8
	// maxBackfillPause is reached when the remaining gaps are older than every auditor.
	maxBackfillPause = time.Hour
	// A round that closed no gap earns this pause for each tile that it copied all the same.
	crumbPause = 250 * time.Millisecond
)

// backfill copies the hashes that this auditor lacks from the others, one peer
// at a time, and ever more rarely while none of them has anything to add.
func (m *Mirror) backfill(ctx context.Context) {
	auditors := rotation{set: m.set}
	var (
		wait  time.Duration
		due   time.Time
		epoch int
	)
	for clock.Sleep(ctx, m.set.timing().Poll) {
		if now := m.Epoch(); now != epoch {
			wait, due, epoch = 0, time.Time{}, now
		}
		// A new gap is worth a try at once, but it is no reason to ask again for
		// the time before the branch began.
		all := !time.Now().Before(due)
		gaps, copied := m.openGaps(all), 0
		if auditor, ok := auditors.next(); ok {
			for _, gap := range slices.Backward(gaps) {
				tiles, behaved := m.copyGap(ctx, auditor, gap)
				if copied += tiles; !behaved {
					break
				}
			}
		}
		switch left := m.openGaps(all).total(); {
		// Links bring every auditor crumbs of old tiles all the time, which are no reason to hurry.
		case gaps.total()-left >= int64(max(1, copied/pageTiles))*tileWidth || left > 0 && !all:
			wait, due = 0, time.Now().Add(min(time.Until(due), m.set.timing().Grace))
		case all:
			wait = min(max(2*wait+m.set.timing().Poll, time.Duration(copied)*crumbPause), maxBackfillPause)
			due = time.Now().Add(wait)
		}
		m.gapped.Wait(ctx, time.Until(due))
	}
}

func (m *Mirror) openGaps(beforeStart bool) spanSet {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.save() // which turns damage into gaps
	gaps := slices.Clone(m.gaps)
	if !beforeStart {
		gaps.remove(span{0, m.began})
	}
	return gaps
}

// copyGap fetches what auditor has of gap, and reports whether it behaved. Upper
// levels come first, because they authenticate the lower.
func (m *Mirror) copyGap(ctx context.Context, auditor string, gap span) (tiles int, behaved bool) {
	m.mu.Lock()
	size := m.branch.size()
	m.mu.Unlock()
	for level := levels - 1; level >= 0; level-- {
		if size>>(tileHeight*level) == 0 {
			continue
		}
		request := TilesRequest{Log: m.shelf.log, Level: level, From: edgeAt(level, gap.Lo).index, To: edgeAt(level, gap.Hi-1).index + 1}
		for request.From < request.To {
			page, last, ok := m.fetchPage(ctx, auditor, request)
			if !ok {
				return tiles, false
			}
			fits := m.takePage(page, place{level, last})
			if fits {
				tiles += len(page.tiles)
			}
			if len(page.tiles) < pageTiles {
				break
			}
			if !fits { // so that a peer cannot keep this node busy with rubbish
				return tiles, false
			}
			request.To = last
		}
	}
	return tiles, true
}

// fetchPage returns unverified tiles, and the lowest index among them.
func (m *Mirror) fetchPage(ctx context.Context, auditor string, request TilesRequest) (page patch, last int64, ok bool) {
	callCtx, cancel := context.WithTimeout(peer.Brief(ctx), callTimeout)
	defer cancel()
	reply, err := GetTiles.Call(callCtx, m.set.env.Net, auditor, request)
	if err != nil || len(reply.Tiles) > pageTiles {
		return page, 0, false
	}
	page, last = newPatch(0), request.To
	for _, stored := range reply.Tiles {
		if stored.Index < request.From || stored.Index >= last {
			return page, 0, false
		}
		page.tiles[place{request.Level, stored.Index}], last = decodeTile(stored.Pieces), stored.Index
	}
	return page, last, m.set.backfill.WaitN(ctx, max(len(reply.Tiles), callCost)) == nil
}

// takePage keeps what verifies in page, and reports whether the tile at probe did.
func (m *Mirror) takePage(page patch, probe place) (fits bool) {
	m.update(0, func() bool {
		m.branch.graft(page)
		for at := range page.tiles {
			if at.level == 0 {
				m.gaps.remove(span{at.offset(0), at.offset(m.branch.tileAt(at).denseWidth())})
			}
		}
		own, known := m.branch.tileAt(probe).get(rootNode)
		theirs, _ := page.tiles[probe].get(rootNode)
		fits = known && own == theirs
		return true
	})
	return fits
}
