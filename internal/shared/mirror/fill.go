package mirror

import (
	"context"
	"math"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	// intakeRate caps the hashes that a log can make a node store in a second,
	// at nine times the busiest real log. Beyond it a gap is left.
	intakeRate = 4 * tileWidth
	// hourHashes is a little over an hour of that log.
	hourHashes = 2048 * tileWidth
	// intakeBurst leaves a relay that has just fetched its hour room to follow.
	intakeBurst = hourHashes + 8*pageHashes
	// urgentFor is how long tiles that fail still go ahead of old heads. Until then their refusals slow all requests.
	urgentFor = 30 * time.Second
	// batchTiles bounds the tiles of a gap that are requested at once.
	batchTiles = 8
)

// fillGaps fetches from a tiled log what an auditor has missed since it began.
func (m *Mirror) fillGaps(ctx context.Context) {
	var failures backoff
	for {
		log, listed := m.log()
		if !listed || !m.set.polls(log) || !source.HasTiles(log) {
			return
		}
		owed := span{max(m.Began(), log.MinIndex), math.MaxInt64}
		m.sweep(ctx, log, owed, &failures)
		if !m.lacks(owed) || !m.unfilled.raised.Wait(ctx, max(failures.left(), m.interval(log))) {
			return
		}
	}
}

// sweep goes down once through the gaps, so that tiles which never come keep no others from coming.
func (m *Mirror) sweep(ctx context.Context, log *head.Log, entries span, failures *backoff) {
	for m.lacks(entries) {
		asked, gained := m.fill(ctx, log, entries, failures.since.IsZero() || time.Since(failures.since) < urgentFor)
		var wait time.Duration
		switch {
		case asked == entries.Hi: // the intake is used up
			wait = m.set.timing().Poll
		case gained:
			failures.note(false)
		default:
			failures.note(true)
			wait = max(failures.left(), m.interval(log))
		}
		if entries.Hi = asked; m.lacks(entries) && !clock.Sleep(ctx, wait) {
			return
		}
	}
}

func (m *Mirror) lacks(entries span) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.gaps.overlaps(entries)
}

// fill asks for the newest few tiles of the gaps among some entries, as far as the
// intake allows. It returns the size down to which it has asked, and whether any came.
func (m *Mirror) fill(ctx context.Context, log *head.Log, entries span, mayHurry bool) (asked int64, gained bool) {
	client := m.source(log)
	m.mu.Lock()
	gaps := m.gaps.within(entries)
	if mayHurry && gaps.total() <= pageHashes { // part of keeping up, so it does not queue behind old heads
		ctx = source.Urgent(ctx)
	}
	tiles := gaps.newestTiles(min(batchTiles, int(m.intake.Tokens())/tileWidth))
	var places []place
	for _, at := range tiles {
		places = append(places, m.branch.lacking(at, m.branch.reader().node)...)
	}
	flights := m.board(ctx, places, m.fetchTile(client))
	m.mu.Unlock()
	if len(tiles) == 0 {
		return entries.Hi, false
	}
	m.intake.AllowN(time.Now(), len(tiles)*tileWidth)
	_ = m.land(ctx, flights, func(p patch) { // what failed is still a gap
		before := m.gaps.total()
		m.closeGaps(p, nil)
		gained = gained || m.gaps.total() < before
	})
	return tiles[len(tiles)-1].offset(0), gained
}
