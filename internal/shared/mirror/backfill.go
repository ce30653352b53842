package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	// maxBackfillPause is reached when the remaining gaps are older than every auditor.
	maxBackfillPause = time.Hour
	// maxVisit keeps a peer that gives little at a time from holding on to this node.
	maxVisit = time.Minute
)

// backfill copies the hashes of the mirrors' gaps, from one peer at a time, and
// ever more rarely while none of them has anything to add.
func (s *Set) backfill(ctx context.Context) {
	if s.options.Auditor {
		ctx = peer.Brief(ctx)
	}
	var (
		source string
		pause  time.Duration
	)
	for {
		if names, _ := s.upstream(); len(names) > 0 {
			source = after(names, source)
			if s.copyFrom(ctx, source) {
				pause = 0
			}
		}
		least := min(s.timing().Poll, followEvery)
		pause = min(2*pause+least, maxBackfillPause)
		if !clock.Sleep(ctx, least) {
			return
		}
		select {
		case <-s.gapped:
			pause = 0
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// copyFrom takes pages for the logs in turn, and reports whether it may have more to take.
func (s *Set) copyFrom(ctx context.Context, source string) (gained bool) {
	mirrors, _ := s.worthAsking(ctx, source, s.all(), false) // The next round asks another.
	for began := time.Now(); len(mirrors) > 0 && time.Since(began) < maxVisit; {
		m := mirrors[0]
		more, err := m.copyPage(ctx, source)
		if err != nil && !errors.Is(err, errUnlinked) {
			break
		}
		if mirrors = mirrors[1:]; more {
			mirrors, gained = append(mirrors, m), true
		}
	}
	return gained
}

// copyPage asks source about the gaps once, and reports whether they shrank, by whatever means.
// errUnlinked means that the source's hashes hang from none that this node has.
func (m *Mirror) copyPage(ctx context.Context, source string) (shrank bool, err error) {
	return m.copyAbove(ctx, source, 0)
}

// copyFromFirst spares a slowly polled log the requests for its growth, if the auditor that is first in turn has made them.
func (m *Mirror) copyFromFirst(ctx context.Context, grown span) {
	first, poll := slices.Min(append(m.set.OtherAuditors(), m.set.env.Self)), m.set.timing().Poll
	if first != m.set.env.Self && m.Interval() > poll {
		ctx, cancel := context.WithTimeout(peer.Brief(ctx), poll/2)
		defer cancel()
		_, _ = m.copyAbove(ctx, first, grown.Lo) // The log has the rest.
	}
}

func (m *Mirror) copyAbove(ctx context.Context, source string, size int64) (shrank bool, err error) {
	m.mu.Lock()
	m.save()                                               // which turns damage into gaps
	gaps := m.gaps.within(span{size, m.branch.frontier()}) // nothing can hang from the tail
	m.mu.Unlock()
	// Only auditors are trusted to send no more than was asked for. The rest of a
	// relay's intake is for following.
	relay := !m.set.options.Auditor
	if len(gaps) == 0 || relay && m.intake.Tokens() < 4*pageHashes {
		return false, nil
	}
	row, err := m.getHashes(ctx, source, HashesRequest{Log: m.shelf.log, Spans: gaps})
	if err != nil {
		return false, err
	}
	if relay {
		m.intake.AllowN(time.Now(), row.hashes())
	}
	m.update(0, func() bool {
		if p, ok := row.patch(m.branch); ok && m.branch.graft(p) {
			m.closeGaps(p, row.Held)
		} else if len(row.Held) > 0 {
			err = errUnlinked
		}
		shrank = gaps.without(m.gaps).total() > 0
		return true
	})
	return shrank, err
}

// getHashes returns an unverified row of bounded size, at the pace that peers allow.
func (m *Mirror) getHashes(ctx context.Context, source string, request HashesRequest) (Row, error) {
	callCtx, cancel := peer.Patient(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	row, err := GetHashes.Call(callCtx, m.set.env.Net, source, request)
	if err != nil {
		return Row{}, err
	}
	if row.hashes() > 2*pageHashes {
		return Row{}, errBadRow
	}
	return row, pace(ctx, began, request.price(row.hashes()/tileWidth))
}

// pace waits until a call that began then has taken as long as its share of a peer allows.
func pace(ctx context.Context, began time.Time, tiles int) error {
	clock.Sleep(ctx, time.Duration(callCost+tiles)*time.Second/shareRate-time.Since(began))
	return ctx.Err()
}

// closeGaps records what need not be fetched again, now that the branch has taken
// p. An auditor of a tiled log sees that for itself. Others go by the sender's
// word, since they cannot tell how much there is to have.
func (m *Mirror) closeGaps(p patch, held spanSet) {
	if log, listed := m.log(); !m.set.options.Auditor || listed && !source.HasTiles(log) {
		m.gaps = m.gaps.without(held[:min(len(held), maxSpans)])
		m.boundGaps()
		return
	}
	for _, at := range p.topDown() {
		if at.level == 0 {
			m.gaps.remove(span{at.offset(0), at.offset(m.branch.tileAt(at).denseWidth())})
		}
	}
}

// addGap makes the node look for the hashes of some entries.
func (m *Mirror) addGap(gap span) {
	m.gaps.add(gap)
	m.boundGaps()
	m.set.gapped.Raise()
}

// boundGaps gives up what is too far back for a relay.
func (m *Mirror) boundGaps() {
	if !m.set.options.Auditor {
		m.gaps.remove(span{0, m.branch.size() - hourHashes})
	}
}
