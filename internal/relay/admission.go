package relay

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/mix"
)

const (
	// A relay acknowledges acknowledgedWork of its road's time. If the pace halves, that is still out within ten minutes.
	acknowledgedWork = 3 * time.Minute
	// It promises nothing that would keep its oldest head, or the new one, in line for longestWait with a crowd and a road.
	longestWait = 6 * time.Minute
	// Within that, a longer backlog, as after an outage, still lets in one part in trickleShare of the pace.
	trickleShare = 3
	// However slow the road has been, there is room for leastRoom heads, which fits the largest hand-in.
	leastRoom = 600
	// Those of an outage, or without a crowd, are taken to leave at leastPace a second.
	leastPace = 20
	// A client that has lately added fewHeads more than others brings bulk. Lately is about tallyLife.
	fewHeads  = 64
	tallyLife = 30 * time.Second
)

// acknowledges reports whether the road has room for a client's heads. It sees no head, so it shows nothing of one.
// A head that conflicts with the mirror needs no room.
func acknowledges(load mix.Load, isBulk bool) bool {
	return isInTime(load, isBulk) && (load.Outage || fits(load.Waiting, load.WaitingBulk, load.Pace*acknowledgedWork.Seconds(), isBulk))
}

// trickles reports whether a client's heads may be among the few that a longer backlog lets in.
func trickles(load mix.Load, isBulk bool) bool {
	return !isBulk && isInTime(load, false) && float64(load.Waiting) < load.Pace*longestWait.Seconds()
}

func isInTime(load mix.Load, isBulk bool) bool {
	return fits(load.Waiting+load.Uncrowded, 0, max(load.Pace, leastPace)*(longestWait-load.Oldest).Seconds(), isBulk)
}

// keeps reports whether there is room for a client's heads that got "retry" unread. They fill only what acknowledged heads leave.
func keeps(load mix.Load, isBulk bool) bool {
	return fits(load.Waiting+load.Spare, load.WaitingBulk+load.SpareBulk, load.Pace*acknowledgedWork.Seconds(), isBulk)
}

// fits reports whether a client may add to so many heads, of which some are bulk.
func fits(heads, bulk int, room float64, isBulk bool) bool {
	limit := max(int(room), leastRoom)
	if isBulk {
		return heads < limit/2
	}
	// Clients take turns, so bulk hardly holds this one up.
	return heads-bulk < limit
}

// retryAfter is a third of the backlog's time, in half minutes. Finer steps could show when one head leaves.
func retryAfter(load mix.Load) time.Duration {
	const longest = 2 * time.Minute
	work := time.Duration(float64(load.Waiting) / max(load.Pace, 1) * float64(time.Second))
	return min(max((work/3).Round(time.Minute/2), time.Second), longest)
}

// Takes implements intake.Backend.
func (r *Relay) Takes(client netip.Addr) bool { return r.takes(0, r.isBulk(client, 0)) }

// Keeps implements intake.Backend.
func (r *Relay) Keeps(client netip.Addr) bool { return keeps(r.load(), r.isBulk(client, 0)) }

// RetryAfter implements intake.Backend.
func (r *Relay) RetryAfter() time.Duration { return retryAfter(r.load()) }

// takes decides whether so many heads may be acknowledged, and charges them to the trickle if they need it.
func (r *Relay) takes(heads int, isBulk bool) bool {
	load := r.load()
	if acknowledges(load, isBulk) {
		return true
	}
	now, due := time.Now(), r.trickleDue.Load()
	if !trickles(load, isBulk) || due != nil && !now.After(*due) {
		return false
	}
	if heads > 0 {
		r.trickleDue.Store(new(now.Add(time.Duration(float64(trickleShare*heads) / max(load.Pace, 1) * float64(time.Second)))))
	}
	return true
}

// isBulk counts the heads that a client adds, and reports whether it had many before.
func (r *Relay) isBulk(client netip.Addr, heads int) bool {
	return r.clients.add(visitor.Of(client), heads)
}

// tallyCells makes it rare for a client to share both of its own with flooders.
const tallyCells = 1 << 12

// A tally counts the heads that each client has lately added, in fixed memory and without keeping an
// address. A keyed hash gives a client two cells, and the lesser counts. The zero value is not ready.
type tally struct {
	seed maphash.Seed

	mu     sync.Mutex
	cells  [tallyCells]int32
	total  int
	halved time.Time
}

func newTally() *tally { return &tally{seed: maphash.MakeSeed(), halved: time.Now()} }

// add reports whether the client had many heads before these.
func (t *tally) add(client visitor.ID, heads int) (isBulk bool) {
	hash := maphash.Comparable(t.seed, client)
	t.mu.Lock()
	defer t.mu.Unlock()
	if periods := time.Since(t.halved) / tallyLife; periods > 0 {
		for i := range t.cells {
			t.cells[i] >>= periods
		}
		t.total, t.halved = t.total>>periods, time.Now()
	}
	first, second := &t.cells[hash%tallyCells], &t.cells[hash>>32%tallyCells]
	before := min(*first, *second)
	*first, *second = max(*first, before+int32(heads)), max(*second, before+int32(heads))
	t.total += heads
	const noise = 4 // times a cell's part of all heads
	return int(before) > fewHeads+noise*t.total/tallyCells
}
