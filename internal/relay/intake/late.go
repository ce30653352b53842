package intake

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
)

// A head that was turned away unread may be a fork whose client never comes back. It waits in the pool (pool.go)
// for one reader, which looks it up in the almanac, checks it, and gives it to the mix.
const (
	// The reader has one part in calmParts of a core. It has one in pressedParts while clients wait or are
	// turned away, and for a flooder's heads. Each head that it reads costs the road several times as much again.
	calmParts, pressedParts = 3, 48
	// A look-up counts as lookUpWork. Its own time is mostly a wait, if pages are not in memory.
	lookUpWork = 15 * time.Microsecond
	// roomCheck is how often waiting heads ask whether the road has room.
	roomCheck = 250 * time.Millisecond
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
	defer d.late.spill(func(priority) bool { return true })
	var rested time.Time
	for ctx.Err() == nil {
		rest := time.Until(rested)
		hasRoom, hasRoomForHeavy := d.backend.Keeps()
		if !hasRoom { // That can last for minutes, and a crash must not lose them.
			d.late.spill(func(at priority) bool { return at.isLight() && !at.isUrgent() })
		}
		at, batches := d.late.take(rest <= 0, hasRoom, hasRoomForHeavy)
		if len(batches) == 0 {
			d.late.added.Wait(ctx, d.latePause(rest))
			continue
		}
		parts := calmParts
		if !at.isLight() || d.late.isPressed() {
			parts = pressedParts
		}
		guard(func() {
			if worked := d.read(batches); !at.isUrgent() {
				rested = time.Now().Add(time.Duration(parts-1) * worked)
			}
		})
	}
}

// latePause spares an idle relay its wake-ups.
func (d *desk) latePause(rest time.Duration) time.Duration {
	switch {
	case d.late.isEmpty():
		return time.Hour
	case rest > 0:
		return rest
	}
	return roomCheck
}

// read mixes the heads that are valid, and not in the almanac. It returns how long it worked, apart from its waits.
func (d *desk) read(batches []batch) (worked time.Duration) {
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
	var pacer clock.Pacer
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
