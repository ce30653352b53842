package feed

import (
	"context"
	"slices"
	"time"
)

// Most of a visit's cost is its handshake. So a visitor also shows its own keys,
// and a node that has them all need not make the visit in return.
//
// spreadTime leaves the newest entries for the next visit. They are still on their way to the peer.
const spreadTime = 3 * time.Second

// wantedOf is the cursor after which this node would like to be shown a visitor's keys, if at all.
func (f *Feed) wantedOf(visitor string) *Cursor {
	if f.isSteady(visitor) || !f.ready.isDone() {
		return nil
	}
	if s := f.sweeperOf(visitor); s.Owed == nil {
		return &s.Cursor
	}
	return nil
}

// show leaves out the keys that the peer has just listed, which are nearly all.
func (s *sweeper) show(ctx context.Context) {
	page := s.listAged(ListRequest{After: *s.wanted}, spreadTime, s.theirs.tester())
	if page.More {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	Show.Leave(ctx, s.env.Net, s.name, Showing{After: *s.wanted, Keys: page.Keys, Next: page.Next})
}

// takeShowing counts as a visit only if that would have fetched nothing. So a peer
// can push no entry this way, and can put off the reading of no feed but its own.
func (f *Feed) takeShowing(ctx context.Context, from string, shown Showing) (struct{}, error) {
	if err := f.served.Wait(ctx, from, len(shown.Keys)); err != nil {
		return struct{}{}, err
	}
	s := f.visitorOf(from)
	if f.ready.isDone() && s.Cursor == shown.After && s.Owed == nil && !slices.ContainsFunc(shown.Keys, s.wants) {
		s.advance(Page{Next: shown.Next})
		f.tour.putOff(from)
	}
	return struct{}{}, nil
}
