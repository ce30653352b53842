package feed

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

// maxRest keeps a process that was paused in a delivery from resting as long.
const maxRest = time.Second

// deliverLive takes the streams in turn. They bring the same entries at about
// the same moment, and side by side each would verify all of them.
func (f *Feed) deliverLive(from string, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	f.liveTurn <- struct{}{}
	defer func() { <-f.liveTurn }()
	return f.deliver(Delivery{From: from, Entries: entries, Live: true, Since: clock.Now()})
}

// deliverYielding takes old entries from one peer at a time, and unless they are a backlog it
// rests as long as it has worked. So a flood gets at most half of what CPU the node can have.
func (f *Feed) deliverYielding(d Delivery) error {
	if !slices.ContainsFunc(d.Entries, func(e Entry) bool { return f.isOld(e.Key) }) {
		return f.deliver(d)
	}
	f.oldTurn <- struct{}{}
	defer func() { <-f.oldTurn }()
	time.Sleep(time.Until(f.restUntil))
	began := time.Now()
	err := f.deliver(d)
	if clock.Now().Sub(d.Since) < 2*tourTime {
		f.restUntil = time.Now().Add(min(time.Since(began), maxRest))
	}
	return err
}
