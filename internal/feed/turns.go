package feed

import (
	"context"
	"sync"

	"keelstone.example/treepollen/internal/clock"
)

// A turn lets one peer's delivery through at a time.
type turn chan struct{}

func (f *Feed) deliverInTurn(t turn, d Delivery) error {
	if len(d.Entries) == 0 {
		return nil
	}
	t <- struct{}{}
	defer func() { <-t }()
	return f.deliver(d)
}

// deliverFlood has a turn of its own, so that floods hold up nothing else.
func (f *Feed) deliverFlood(d Delivery) error { return f.deliverInTurn(f.floodTurn, d) }

// deliverLive takes each key from one stream at a time. They bring the same entries at about the
// same moment, and each would verify all of them. At an auditor other keys go side by side, and share their syncs.
// At a relay that would put several deliveries ahead of each client.
func (f *Feed) deliverLive(d Delivery) error {
	if !f.options.Thorough {
		return f.deliverInTurn(f.liveTurn, d)
	}
	for entries := d.Entries; len(entries) > 0; {
		done := make(chan struct{})
		mine, rest, other := f.claimLive(entries, done)
		err := f.deliver(liveDelivery(d.From, mine))
		f.mu.Lock()
		for _, e := range mine {
			delete(f.delivering, e.Key)
		}
		f.mu.Unlock()
		if close(done); err != nil {
			return err
		}
		// The other stream's copy may be forged, or declined.
		if entries = rest; len(mine) == 0 {
			<-other
		}
	}
	return nil
}

// claimLive parts the entries that no other stream is delivering from the rest. Other is closed when
// one of the rest is free.
func (f *Feed) claimLive(entries []Entry, done chan struct{}) (mine, rest []Entry, other chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range entries {
		if claim := f.delivering[e.Key]; claim != nil && claim != done {
			rest, other = append(rest, e), claim
		} else {
			mine, f.delivering[e.Key] = append(mine, e), done
		}
	}
	return mine, rest, other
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

func (f *Feed) clearSiding(ctx context.Context, from string, s *siding, deliver func(Delivery) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.filled:
			if entries := s.take(); !f.env.Bans.Banned(from) {
				_ = deliver(liveDelivery(from, entries)) // A forger is cut off.
			}
		}
	}
}
