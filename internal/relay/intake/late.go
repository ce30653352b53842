package intake

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
)

// A head that was turned away unread may be a fork whose client never comes back. It takes this way:
//
//	pool ──▶ almanac ─┬─ public: dropped
//	                  ├─ checked and mixed: a conflict, or any head if there is time and room for it
//	                  └─ else ──▶ spool, on the disk ──▶ checked and mixed once there is
//
// A heavy source's heads never reach the disk. They wait in the pool, and are the first to be evicted.
const (
	// While clients are turned away, such checks have one part in lateParts of a core.
	lateParts = 16
	// So many batches are looked up together, since a look-up may wait for the disk.
	batchesAtOnce = 16
	latePause     = 250 * time.Millisecond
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
		for _, b := range batches {
			d.backend.Spool().Add(b.heads)
		}
	}
}

func (d *desk) readPool(ctx context.Context, guard func(run func())) {
	var pacer clock.Pacer
	var rested time.Time
	isDue := func(at priority, b batch) bool {
		return at.isLight() || !time.Now().Before(rested) && (at.conflicts() || d.backend.Keeps(b.client))
	}
	for ctx.Err() == nil {
		at, batches := d.late.take(batchesAtOnce, isDue)
		if len(batches) == 0 {
			d.late.added.Wait(ctx, latePause)
			pacer = clock.Pacer{}
			continue
		}
		guard(func() {
			if at.isLight() && at.conflicts() {
				d.read(batches, &pacer, false)
			} else if at.isLight() && (time.Now().Before(rested) || d.backend.Spool().Bytes() > 0 || !d.backend.Keeps(batches[0].client)) {
				d.read(batches, &pacer, true)
			} else {
				worked := d.read(batches, &pacer, false)
				rested = time.Now().Add((lateParts - 1) * worked)
			}
		})
	}
}

func (d *desk) readSpool(ctx context.Context, guard func(run func())) {
	var pacer clock.Pacer
	spool := d.backend.Spool()
	for ctx.Err() == nil {
		var batches []batch
		if spool.Bytes() > 0 && d.backend.Keeps(netip.Addr{}) {
			for _, record := range spool.Take() {
				batches = append(batches, batch{among: turnHeads, heads: record})
			}
		}
		rest := latePause
		if len(batches) > 0 {
			guard(func() { rest = (lateParts - 1) * d.read(batches, &pacer, false) })
		}
		if len(batches) == 0 || d.late.isPressed() {
			clock.Sleep(ctx, rest)
			pacer = clock.Pacer{}
		}
	}
}

// read drops the heads that the almanac has, and mixes the others if they are valid. If it may, it leaves
// all but conflicts to the spool. It returns how long it worked, apart from its waits.
func (d *desk) read(batches []batch, pacer *clock.Pacer, maySpool bool) (worked time.Duration) {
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
		var later []*item
		for i := first; i < ends[n]; i++ {
			switch it := &items[i]; {
			case queries[i].Entry != nil:
			case maySpool && !isRefuted(&queries[i]):
				later = append(later, it)
			default:
				d.open(d.backend.Logs(), it, false)
				if !it.head.IsZero() {
					in.Heads, in.Recalled = append(in.Heads, it.head), append(in.Recalled, queries[i])
				}
			}
		}
		if len(later) > 0 && !d.backend.Spool().Add(pack(later)) {
			d.metrics.dropped.Inc()
		}
		if len(in.Heads) > 0 {
			d.backend.Admit(ended, in)
		}
		first, worked = ends[n], worked+time.Since(began)
	}
	return worked
}

// isRefuted reports whether a page has another root for the size that a checkpoint names.
func isRefuted(q *almanac.Query) bool {
	_, tree, ok := entry.Claim(q.Raw)
	return ok && q.Refutes(tree)
}
