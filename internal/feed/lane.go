package feed

import (
	"context"
	"slices"
	"time"
)

// The narrow lane. Quotas bound how many old entries a liar can bring in an hour, but it can bring
// them all at once, and every node would verify, store and pass on each of them.
const (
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
	if !s.options.Thorough && time.Now().After(s.hurryUntil) {
		page.Keys = slices.DeleteFunc(page.Keys, func(key Key) bool {
			if !s.lacks(key) {
				return true
			}
			left := s.isOld(key) && !s.oldSwept.Take(s.name)
			complete = complete && !left
			return left
		})
	}
	return page, complete, s.obtain(ctx, page.Keys)
}

// collectOwed goes back for the old entries that were left out, as far as the lane has room.
func (s *sweeper) collectOwed(ctx context.Context) error {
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
