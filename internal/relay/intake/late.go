package intake

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/almanac"
)

// A head that was turned away unread may be a fork whose client never comes back. It takes this way:
//
//	pool ─┬─ a conflict, or any head if there is time and room ─┬─▶ almanac ──▶ check ──▶ mix
//	      └─ else ──▶ spool, on the disk, until there is ───────┘
//
// A heavy source's heads never reach the disk. They wait in the pool, and are the first to be evicted.
const (
	// The pool's reader has one part in lateParts of a core.
	lateParts = 16
	// The spool's has less while clients are turned away. Each of its heads costs the road several times as much again.
	spoolParts, spoolPartsIfPressed = 6, 48
	// So many batches are looked up together, since a look-up may wait for the disk.
	batchesAtOnce = 16
	// A look-up counts as lookUpWork. Its own time is mostly a wait, if pages are not in memory.
	lookUpWork = 15 * time.Microsecond
	latePause  = 250 * time.Millisecond
)

// readLater passes the items on, if they prove valid, with nobody waiting. Bad ones are not held
// against their address, which would shut a flooder's neighbours out long after the flood.
func (d *desk) readLater(x *exchange, items []*item) {
	others := make([]*item, 0, turnHeads)
	for _, it := range items {
		if it.conflicts {
			d.late.add(x, []*item{it}, 0, len(items))
		} else {
			others = append(others, it)
		}
	}
	for number := 0; len(others) > 0; number++ {
		n := min(len(others), turnHeads)
		d.late.add(x, others[:n], number, len(items))
		others = others[n:]
	}
}

// readLate works until ctx ends, and then leaves what is in the pool to the spool.
func (d *desk) readLate(ctx context.Context, guard func(run func())) {
	var reader sync.WaitGroup
	defer must.Wait(&reader)
	reader.Go(func() { d.readSpool(ctx, guard) })
	d.readPool(ctx, guard)
	for {
		_, batches := d.late.take(batchesAtOnce, func(priority, batch) bool { return true })
		if len(batches) == 0 {
			return
		}
		d.spool(batches)
	}
}

func (d *desk) spool(batches []batch) {
	for _, b := range batches {
		if !d.backend.Spool().Add(b.heads) {
			d.metrics.dropped.Inc()
		}
	}
	d.late.spooled.Raise()
}

func (d *desk) readPool(ctx context.Context, guard func(run func())) {
	var pacer clock.Pacer
	var rested time.Time
	isDue := func(at priority, b batch) bool {
		return at.isLight() || !time.Now().Before(rested) && (at.conflicts() || d.backend.Keeps(b.client))
	}
	for ctx.Err() == nil {
		at, batches := d.late.take(batchesAtOnce, isDue)
		switch {
		case len(batches) == 0:
			d.late.added.Wait(ctx, pauseIf(d.late.isEmpty()))
			pacer = clock.Pacer{}
		case at.isLight() && at.conflicts():
			guard(func() { d.read(batches, &pacer) })
		case at.isLight() && (time.Now().Before(rested) || d.backend.Spool().Bytes() > 0 || !d.backend.Keeps(netip.Addr{})):
			d.spool(batches)
		default:
			guard(func() {
				worked := d.read(batches, &pacer)
				rested = time.Now().Add((lateParts - 1) * worked)
			})
		}
	}
}

func (d *desk) readSpool(ctx context.Context, guard func(run func())) {
	spool := d.backend.Spool()
	for ctx.Err() == nil {
		var batches []batch
		if spool.Bytes() > 0 && d.backend.Keeps(netip.Addr{}) {
			for _, record := range spool.Take() {
				batches = append(batches, batch{among: turnHeads, heads: record})
			}
		}
		if len(batches) == 0 {
			d.late.spooled.Wait(ctx, pauseIf(spool.Bytes() == 0))
			continue
		}
		parts := spoolParts
		if d.late.isPressed() {
			parts = spoolPartsIfPressed
		}
		guard(func() {
			worked := d.read(batches, new(clock.Pacer))
			clock.Sleep(ctx, time.Duration(parts-1)*worked)
		})
	}
}

// pauseIf spares an idle relay its wake-ups. Heads that wait for room must ask again.
func pauseIf(idle bool) time.Duration {
	if idle {
		return time.Hour
	}
	return latePause
}

// read mixes the heads that are valid, and not in the almanac. It returns how long it worked, apart from its waits.
func (d *desk) read(batches []batch, pacer *clock.Pacer) (worked time.Duration) {
	var items []item
	ends := make([]int, len(batches))
	for i, b := range batches {
		items = b.heads.appendItems(items)
		ends[i] = len(items)
	}
	queries := make([]almanac.Query, len(items))
	for i := range items {
		if items[i].format == checkpoints {
			queries[i].Raw = items[i].raw
		}
	}
	d.backend.Recall(queries)
	first := 0
	for n, b := range batches {
		pacer.Pace()
		began, in := time.Now(), HandIn{Client: b.client, Among: b.among}
		for i := first; i < ends[n]; i++ {
			if queries[i].Entry == nil {
				d.open(d.backend.Logs(), &items[i], false)
			}
			if h := items[i].head; !h.IsZero() {
				in.Heads, in.Recalled = append(in.Heads, h), append(in.Recalled, queries[i])
			}
		}
		if len(in.Heads) > 0 {
			d.backend.Admit(ended, in)
		}
		first, worked = ends[n], worked+time.Since(began)
	}
	return worked + time.Duration(len(items))*lookUpWork
}
