package intake

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
)

const (
	// Heads that were turned away unread are read with one part in lateParts of a core.
	lateParts = 16
	// Of those that wait for the road, so many are read in a second. All at once would overfill a slow one.
	unparkedPerSecond = 128
)

// readLater passes the items on, if they prove valid, with nobody waiting. Without room on the road, all but conflicts
// wait for that. Bad ones are not held against their address, which would shut a flooder's neighbours out long after the flood.
func (d *desk) readLater(x *exchange, items []*item, hasRoom bool) {
	client, among := x.client, len(items)
	anyConflicts := slices.ContainsFunc(items, func(it *item) bool { return it.conflicts })
	for _, it := range items {
		format, raw := it.format, bytes.Clone(it.raw)
		j := job{at: place{Urgent: it.conflicts, Sender: x.from}, bytes: len(raw) + checkBytes, run: func() {
			kept := &item{format: format, raw: raw}
			if d.open(d.backend.Logs(), kept, false); !kept.head.IsZero() {
				d.backend.Admit(ended, HandIn{Client: client, Heads: []head.Head{kept.head}, Among: among})
			}
		}}
		if !hasRoom && !it.conflicts {
			j.mayRun = func() bool { return d.backend.Takes(client) }
		}
		if !d.late.add(j) && !anyConflicts {
			return
		}
	}
}

// readLate works until ctx ends, and then reads all that the road has room for, so that the backend can save it.
func (d *desk) readLate(ctx context.Context, guard func(run func())) {
	reading, finish := context.WithCancel(context.WithoutCancel(ctx))
	var reader sync.WaitGroup
	defer must.Wait(&reader)
	defer finish()
	reader.Go(func() { d.late.work(reading, lateParts, guard) })
	for clock.Sleep(ctx, time.Second) {
		d.late.unpark(unparkedPerSecond)
	}
	d.late.unpark(math.MaxInt)
}
