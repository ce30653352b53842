package home

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/replica"
)

const (
	// Of a relay's disk budget, heads without a proof may take one part in openShare, and proven ones one in provenShare.
	openShare, provenShare = 4, 8
	// A listed log's heads under former keys may take one part in formerShare of the first, since such a key may be stolen.
	formerShare = 6
	// overhead is about a key and a stamp. It is fixed, so that all relays are full at the same head.
	overhead = 400
	// A relay looks for heads to drop this often in a window.
	sweepsPerWindow = 56
)

// floorKey has the time before which this relay does without proven heads.
var floorKey = noteKey("floor")

// room is a relay's account of its records. An auditor's is zero, and has no limit. It needs the Holder's lock.
type room struct {
	budget       int64
	open, proven int64
	openByLog    map[head.LogID]int64
	openByShard  [256]int64
	// spent is set while the whole store is over the budget.
	spent   bool
	crowded clock.Signal
}

func (r *room) isLimited() bool { return r.budget > 0 }

func (r *room) isCrowded() bool { return r.proven > r.budget/provenShare }

func (r record) openSize() (size int64) {
	for _, checkpoint := range r.checkpoints() {
		size += int64(len(checkpoint))
	}
	return size + overhead
}

// HasRoom lets a log's heads without a proof take less than the room that is left. Those that are pulled had
// room once, and come in another order, so they get more.
func (r *room) HasRoom(offered replica.Record, pulled bool) bool {
	if !r.isLimited() {
		return true
	}
	if isProven(offered.Value) {
		return !r.spent || !r.isCrowded()
	}
	rec := parse(offered.Value)
	limit, own := r.budget/openShare, r.openByLog[entry.LogOf(headKey(offered.Key))]+rec.openSize()
	if pulled {
		return r.open+rec.openSize() <= limit && own <= limit*2/3
	}
	return own <= limit-r.open
}

func (r *room) Changed(key, from, to []byte) {
	if !r.isLimited() {
		return
	}
	r.charge(key, from, -1)
	if r.charge(key, to, 1); r.isCrowded() {
		r.crowded.Raise()
	}
}

func (r *room) charge(key, value []byte, sign int64) {
	if isProven(value) {
		r.proven += sign * int64(len(key)+len(value))
	} else if value != nil {
		rec := parse(value)
		r.open += sign * rec.openSize()
		r.openByShard[key[0]] += sign
		r.openByLog[entry.LogOf(headKey(key))] += sign * rec.openSize()
	}
}

func (k *Holder) measureRoom() {
	if k.under.isAuditor(k.env.Self) {
		return
	}
	k.room = room{budget: k.env.Budget(), openByLog: map[head.LogID]int64{}, crowded: clock.NewSignal()}
	k.disk.Scan(nil, func(key, value []byte) bool {
		k.room.Changed(key, nil, value)
		return true
	})
	k.replica.SetFloor(k.floor())
}

// floor is zero where relays make up the copies for good.
func (k *Holder) floor() int64 {
	if len(k.under.Auditors()) < Copies {
		return 0
	}
	return readNote[int64](k.env.Store, floorKey)
}

// tendRoom drops a relay's oldest proven heads if it is crowded. Three auditors then have them or their hashes.
func (k *Holder) tendRoom(ctx context.Context) {
	for k.room.crowded.Wait(ctx, k.layout().Timing().Window/sweepsPerWindow) && clock.Sleep(ctx, time.Second) {
		if !k.isCrowded() || k.lacksAuditors(k.layout()) {
			continue
		}
		for more := true; more && ctx.Err() == nil; {
			more = k.dropOldest(ctx)
		}
	}
}

// dropOldest takes one step towards a quarter of the proven heads' room being free, and reports whether to take another.
func (k *Holder) dropOldest(ctx context.Context) (more bool) {
	// A floor is found by the number of records, and segments differ in size.
	const mostAtOnce = 1.0 / 8
	var floor, before int64
	wanted := k.room.budget / provenShare * 3 / 4
	k.locked(func() {
		before = k.room.proven
		floor = k.replica.FloorUnder(min(float64(before-wanted)/float64(max(before, 1)), mostAtOnce))
		writeNote(k.env.Store, floorKey, min(max(floor, k.floor()), clock.Now().Unix()))
		floor = k.floor()
		k.replica.SetFloor(floor)
	})
	var pacer clock.Pacer
	k.sweep(func(height int64) bool { return height < floor }, func(_, value []byte) bool { return rules{}.Height(value) < floor }, func() bool {
		pacer.Pace()
		return ctx.Err() == nil
	})
	k.locked(func() { more = wanted < k.room.proven && k.room.proven < before })
	return more && !k.lacksAuditors(k.layout())
}

// lacksAuditors reports whether some shard of this relay has fewer than three complete auditors.
func (k *Holder) lacksAuditors(l *layout) bool {
	return slices.ContainsFunc(l.own, func(shard byte) bool { return len(Of(l.Directory, Spot(shard)<<56, Copies, k.peers.isSure)) < Copies })
}

const fullBesideFewAuditors = "this relay is full of heads that it keeps while fewer than three auditors answer, so new ones may get retry: bring the auditors back, or give it a larger disk_budget"

// isFullForAbsentAuditors is for a relay that could drop heads if the listed auditors answered.
func (k *Holder) isFullForAbsentAuditors() bool {
	l := k.layout()
	return k.isFull() && len(l.Auditors()) >= Copies && k.lacksAuditors(l)
}

// isFull reports whether this is a relay that takes no more proven heads.
func (k *Holder) isFull() bool {
	return k.room.isLimited() && k.isCrowded() && k.env.Store.Size() > k.env.Budget()
}
