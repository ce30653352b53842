package feed

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

// Most of a visit's cost is its handshake. So a visitor also shows its own keys,
// and a node that has them all need not make the visit in return.
const (
	// spreadTime leaves the newest entries for the next visit. They are still on their way to the peer.
	spreadTime = 3 * time.Second
	// visitorLateness is how much more than a tour a node waits for a peer to come again.
	visitorLateness = 5 * time.Second
)

func (f *Feed) show(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	after, err := Place.Call(ctx, f.env.Net, name, struct{}{})
	if err != nil || after == nil {
		return
	}
	if page := f.listAged(ListRequest{After: *after}, spreadTime); !page.More {
		_, _ = Show.Call(ctx, f.env.Net, name, Showing{After: *after, Keys: page.Keys, Next: page.Next})
	}
}

func (f *Feed) place(_ context.Context, from string, _ struct{}) (*Cursor, error) {
	s := f.sweeperOf(from)
	if f.isSteady(from) || !f.ready.isDone() || s.Owed != nil {
		return nil, nil //nolint:nilnil // Having no use for the keys is an answer.
	}
	return &s.Cursor, nil
}

// takeShowing counts as a visit only if that would have fetched nothing. So a peer
// can push no entry this way, and can put off the reading of no feed but its own.
func (f *Feed) takeShowing(ctx context.Context, from string, shown Showing) (struct{}, error) {
	if err := f.served.Wait(ctx, from, len(shown.Keys)); err != nil {
		return struct{}{}, err
	}
	s := f.visitorOf(from)
	wanted := func(key Key) bool { return s.lacks(key) && !s.wasDeclined(key) }
	if f.ready.isDone() && s.Cursor == shown.After && s.Owed == nil && !slices.ContainsFunc(shown.Keys, wanted) {
		s.advance(Page{Next: shown.Next})
		f.mu.Lock()
		defer f.mu.Unlock()
		f.shown[from] = time.Now()
	}
	return struct{}{}, nil
}

// awaitAbsence waits until a peer has not shown its keys for a tour, and reports whether ctx is still alive.
func (f *Feed) awaitAbsence(ctx context.Context, name string, tour time.Duration) bool {
	for {
		f.mu.Lock()
		wait := time.Until(f.shown[name].Add(tour + visitorLateness))
		f.mu.Unlock()
		if wait <= 0 || !clock.Sleep(ctx, wait) {
			return ctx.Err() == nil
		}
	}
}
