package intake

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/almanac"
)

const (
	// Heads that were turned away unread are read with one part in lateParts of a core.
	lateParts = 16
	// Of those that wait for the road, so many hand-ins are read in a second. All at once would overfill a slow one.
	unparkedPerSecond = 48
)

// readLater passes the items on, if they prove valid, with nobody waiting. Unless they are to be read atOnce, all but
// conflicts first wait for room on the road. Bad ones are not held against their address, which would shut a flooder's neighbours out long after the flood.
func (d *desk) readLater(x *exchange, items []*item, atOnce bool) {
	var others []*item
	for _, it := range items {
		if it.conflicts {
			d.late.add(d.lateJob(x, []*item{it}, len(items)))
		} else {
			others = append(others, it)
		}
	}
	client := x.client
	hasRoom := atOnce || d.backend.Keeps(client)
	for turn := range slices.Chunk(others, turnHeads) {
		j := d.lateJob(x, turn, len(items))
		if !hasRoom {
			j.mayRun = func() bool { return d.backend.Keeps(client) }
		}
		if !d.late.add(j) {
			return
		}
	}
}

// lateJob reads some items of a hand-in that left so many unread. One that the almanac has is public, and needs no check.
func (d *desk) lateJob(x *exchange, items []*item, among int) job {
	client, kept, queries := x.client, make([]item, len(items)), make([]almanac.Query, len(items))
	j := job{at: place{Urgent: items[0].conflicts, Sender: x.from}}
	for i, it := range items {
		kept[i] = item{format: it.format, raw: bytes.Clone(it.raw)}
		j.bytes += len(it.raw) + checkBytes
		if it.format == checkpoints {
			queries[i].Raw = kept[i].raw
		}
	}
	j.prepare = func() { d.backend.Recall(queries) }
	j.run = func() {
		in := HandIn{Client: client, Among: among}
		for i := range kept {
			if queries[i].Entry == nil {
				d.open(d.backend.Logs(), &kept[i], false)
			}
			if h := kept[i].head; !h.IsZero() {
				in.Heads, in.Recalled = append(in.Heads, h), append(in.Recalled, queries[i])
			}
		}
		if len(in.Heads) > 0 {
			d.backend.Admit(ended, in)
		}
	}
	return j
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
