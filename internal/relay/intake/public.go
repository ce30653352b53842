package intake

import (
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
)

// recallHeads are looked up in one turn. With their proofs, they are about the work of turnHeads checks.
const recallHeads = 4 * turnHeads

// fewLookUps is the memory of an ordinary hand-in's look-ups and proofs.
type fewLookUps struct {
	queries [turnHeads]almanac.Query
	room    almanac.Room
}

var lookUps = sync.Pool{New: func() any { return new(fewLookUps) }}

// releaseLookUps ends the life of the proofs in x.items.
func (x *exchange) releaseLookUps() {
	if l := x.lookUps; l != nil {
		x.lookUps, x.recalled = nil, nil
		clear(l.queries[:])
		l.room.Clear()
		lookUps.Put(l)
	}
}

// findPublic finds the heads that need no signature check: in the table of settled heads, and then in the almanac.
// What it leaves out, the backend looks up once it is verified.
func (d *desk) findPublic(x *exchange, logs *head.Logs, pollen *Pollen) {
	isFew := len(x.items) <= turnHeads
	// Proofs are built outside the queue, so a client that wants many takes its turns for them here.
	if isFew || pollen == nil {
		d.lookUp(x.items, logs)
	}
	// A worker of the queue must not wait for the disk.
	isQuick := d.backend.RecallsAtOnce()
	if !isFew && !isQuick || !x.namesItsLogs() || d.flood.flooding(x.from, x.suspect) {
		return
	}
	if !isQuick {
		pollen = nil // No settled head is worth that wait.
	}
	defer timing.LookUp.Since(time.Now())
	if isFew {
		x.lookUps, _ = lookUps.Get().(*fewLookUps)
		x.recalled = x.lookUps.queries[:len(x.items)]
		d.recall(x.items, x.recalled, pollen, &x.lookUps.room)
		return
	}
	x.recalled = make([]almanac.Query, len(x.items))
	for from, hasRoom := 0, true; from < len(x.items) && hasRoom; from += recallHeads {
		to := min(from+recallHeads, len(x.items))
		hasRoom = d.checks.do(x.from, turnBytes, func() {
			d.lookUp(x.items[from:to], logs)
			d.recall(x.items[from:to], x.recalled[from:to], pollen, nil)
		})
	}
}

// namesItsLogs reports whether the almanac can be asked for all heads of x before their checks.
func (x *exchange) namesItsLogs() bool {
	return !slices.ContainsFunc(x.items, func(it item) bool { return it.head.IsZero() && it.sth != nil && len(it.sth.LogID) == 0 })
}

func (d *desk) lookUp(items []item, logs *head.Logs) {
	table := d.backend.Table()
	if !table.IsFor(logs) {
		return
	}
	for i := range items {
		if it := &items[i]; it.format == checkpoints {
			it.head = table.find(checkpoints, it.raw)
		} else if it.sth != nil {
			it.head = table.findSTH(it.sth.STH)
		}
	}
}

// recall also asks for the settled heads whose proof to the pollen is not ready. A page gives that sooner than the mirror's store.
func (d *desk) recall(items []item, queries []almanac.Query, pollen *Pollen, room *almanac.Room) {
	for i := range items {
		if h := items[i].head; h.IsZero() {
			queries[i] = almanac.Query{Raw: items[i].checkpoint(), Room: room}
		} else if grain, ok := pollen.Of(h.LogID()); ok && h.Size() < grain.Head.Size() && grain.Proofs.From(h.Tree()) == nil {
			queries[i] = almanac.Query{Head: h, Room: room}
		}
	}
	d.backend.Recall(queries)
	for i := range queries {
		if q := &queries[i]; q.Entry != nil {
			items[i].head = q.Head
		} else if q.Raw != nil {
			_, tree, ok := entry.Claim(q.Raw)
			items[i].conflicts = ok && q.Refutes(tree)
		}
	}
}
