package run

import (
	"context"
	"errors"
	"time"
)

// drive plays the clients and has this driver's share of the nodes watched, until the run has settled.
func (m *machine) drive(ctx context.Context) (err error) {
	var observer watch
	if m.alone() {
		observer = m.startWatching(ctx)
	} else if observer, err = m.startChild(ctx, observerTask); err != nil {
		return err
	}
	m.watch.Store(&observer)
	visitors := newCrew(ctx)
	visitors.start(m.clients.Run)
	visitors.start(m.takeSpans)
	m.startTags(visitors)
	m.startFloods(visitors)
	err = m.settle(ctx)
	visitors.stop()
	m.part.Fates, m.part.Seconds = m.clients.Fates(), m.clients.Seconds()
	var by time.Time
	if !m.alone() { // Later, other machines' nodes are gone, or are those of the next run.
		by = m.end().Add(Linger(m.Plan))
	}
	if err = errors.Join(err, m.finish(ctx, observer, by)); err != nil {
		return err
	}
	m.part.Tallies, err = m.clients.Tallies()
	return err
}

// finish ends a task, and keeps what it has measured.
func (m *machine) finish(ctx context.Context, t task, by time.Time) error {
	result, err := t.finish(ctx, by)
	m.measured.add(result)
	return err
}

func (m *machine) acknowledged(head []byte) {
	m.noteAcknowledged(head)
	m.find(head)
}
