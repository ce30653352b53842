package feed

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

// The narrow lane. Quotas bound how many old entries a liar can bring in an hour, but it can bring
// them all at once, and every node would verify, store and pass on each of them.
const (
	maxDeclined          = 4 * MaxKeys
	oldBurst             = 32
	oldStreamedPerSecond = 1 // for each peer and publisher
	oldSweptPerSecond    = 2 // for each peer
)

func (f *Feed) isOld(key Key) bool { return f.options.Old != nil && f.options.Old(key) }

// fitsStream leaves a publisher's flood to the sweep, so that it holds up no other's old entries.
func (f *Feed) fitsStream(from string, e Entry) bool {
	return !f.isOld(e.Key) || f.oldStreamed.Take(from+" "+f.options.Publisher(e))
}

// sweepPage obtains a page's entries, and reports whether the narrow lane had room for them all.
// A thorough node has no clients to think of, and takes them all.
func (s *sweeper) sweepPage(ctx context.Context, request ListRequest) (page Page, complete bool, err error) {
	if page, err = read(ctx, s.Feed, s.name, List, request); err != nil {
		return page, false, err
	}
	complete = true
	narrow := !s.options.Thorough && time.Now().After(s.hurryUntil)
	page.Keys = slices.DeleteFunc(page.Keys, func(key Key) bool {
		switch {
		case s.recent.has(key):
			return true
		case !s.isOld(key):
			return false
		case s.wasDeclined(key), !s.lacks(key):
			return true
		}
		left := narrow && !s.oldSwept.Take(s.name)
		complete = complete && !left
		return left
	})
	return page, complete, s.obtain(ctx, page.Keys)
}

// noteDeclined remembers the old entries that the sink did not keep. Each node
// keeps another part of a flood, and would fetch the rest from every other.
func (s *sweeper) noteDeclined(entries []Entry) {
	var keys []Key
	for _, e := range entries {
		if s.isOld(e.Key) && s.lacks(e.Key) {
			keys = append(keys, e.Key)
		}
	}
	s.declined[s.role].add(keys)
}

// wasDeclined is false during a backlog, which the sink judges more kindly.
func (s *sweeper) wasDeclined(key Key) bool {
	return s.declined[s.role].has(key) && clock.Now().Sub(time.Unix(s.CaughtUp, 0)) < 2*tourTime
}

// collectOwed goes back for the old entries that were left out, as far as the lane has room.
func (s *sweeper) collectOwed(ctx context.Context) error {
	if time.Now().Before(s.nextOwed) {
		return nil
	}
	// Each try lists a whole page again, so it waits until the lane has filled.
	s.nextOwed = time.Now().Add(oldBurst * time.Second / oldSweptPerSecond)
	for s.Owed != nil && s.oldSwept.Take(s.name) {
		page, complete, err := s.sweepPage(ctx, *s.Owed)
		if err != nil || !complete {
			return err
		}
		if s.Owed = nil; page.More {
			s.Owed = &ListRequest{After: page.Next, Whole: true}
		}
		s.save()
	}
	return nil
}
