package intake

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
)

// recallHeads are looked up in one turn. With their proofs, they are about the work of turnHeads checks.
const recallHeads = 4 * turnHeads

// findPublic finds the heads that need no signature check: in the table of settled heads, and then in the almanac.
// What it leaves out, the backend looks up once it is verified.
func (d *desk) findPublic(x *exchange, logs *head.Logs, wantsProofs bool) {
	isFew := len(x.items) <= turnHeads
	// Proofs are built outside the queue, so a client that wants many takes its turns for them here.
	if isFew || !wantsProofs {
		d.lookUp(x.items, logs)
	}
	// A worker of the queue must not wait for the disk.
	if !isFew && !d.backend.RecallsAtOnce() || !x.namesItsLogs() || d.flood.flooding(x.from, x.suspect) {
		return
	}
	defer timing.LookUp.Since(time.Now())
	x.recalled = make([]almanac.Query, len(x.items))
	if isFew {
		d.recall(x.items, x.recalled)
		return
	}
	for from, hasRoom := 0, true; from < len(x.items) && hasRoom; from += recallHeads {
		to := min(from+recallHeads, len(x.items))
		hasRoom = d.checks.do(x.from, turnBytes, func() {
			d.lookUp(x.items[from:to], logs)
			d.recall(x.items[from:to], x.recalled[from:to])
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

func (d *desk) recall(items []item, queries []almanac.Query) {
	for i := range items {
		if items[i].head.IsZero() {
			queries[i].Raw = items[i].checkpoint()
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
