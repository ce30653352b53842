package feed

import (
	"context"
	"sync"

	"keelstone.example/treepollen/internal/clock"
)

// A turn lets one peer's delivery through at a time. Peers bring the same entries at about the same
// moment, and side by side each would verify all of them. Old entries have turns of their own, so
// that they hold up no others.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (f *Feed) deliverInTurn(t turn, d Delivery) error {
	if len(d.Entries) == 0 {
		return nil
	}
	t <- struct{}{}
	defer func() { <-t }()
	return f.deliver(d)
}

func liveDelivery(from string, entries []Entry) Delivery {
	return Delivery{From: from, Entries: entries, Live: true, Since: clock.Now()}
}

// A siding holds entries of one stream until their turn, so that the stream can go on.
type siding struct {
	filled clock.Signal

	mu      sync.Mutex
	entries []Entry
	size    int
}

func newSiding() *siding { return &siding{filled: clock.NewSignal()} }

// add leaves to the sweep what does not fit.
func (s *siding) add(entries []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		if len(s.entries) < 2*MaxEntries && s.size+len(e.Body) <= maxBytes {
			s.entries, s.size = append(s.entries, e), s.size+len(e.Body)
			s.filled.Raise()
		}
	}
}

func (s *siding) take() (entries []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, s.entries, s.size = s.entries, nil, 0
	return entries
}

func (f *Feed) clearSiding(ctx context.Context, from string, s *siding, t turn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.filled:
			if entries := s.take(); !f.env.Bans.Banned(from) {
				_ = f.deliverInTurn(t, liveDelivery(from, entries)) // A forger is cut off.
			}
		}
	}
}
