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
	// A relay acknowledges acknowledgedWork of its road's time.
	acknowledgedWork = 30 * time.Second
	// It mixes spareWork more with "retry". At two thirds of its capacity, that is out within ten minutes.
	spareWork = 150 * time.Second
	// It promises nothing that would keep its oldest head, or the new one, in line for longestWait with a crowd and a road.
	longestWait = 6 * time.Minute
	// Within that, a long backlog, as after an outage, still lets in one part in trickleShare of the pace.
	trickleShare = 3
	// leastPace, in heads a second, keeps room for the largest hand-in however slow the road has been.
	leastPace = 20
	// A client that has lately added fewHeads more than others brings bulk.
	fewHeads = 64
)

// A welcome is what becomes of a hand-in's heads that must go up.
type welcome int

const (
	acknowledge welcome = iota
	trickle             // acknowledged too, but the next must wait
	mixOnly             // "retry", and they go up behind the acknowledged ones
	turnAway            // "retry", and they are not even checked
)

// welcomeOf sees no head, so it shows nothing of one. A head that conflicts with the mirror needs no welcome.
func welcomeOf(load mix.Load, isBulk, trickleIsDue bool) welcome {
	fits := func(heads, bulk int, work time.Duration) bool {
		limit := int(max(load.Pace*work.Seconds(), leastPace*max(work, acknowledgedWork).Seconds()))
		if isBulk {
			return heads < limit/2
		}
		// Clients take turns, so bulk hardly holds this one up.
		return heads-bulk < limit
	}
	inTime := fits(load.Waiting+load.Uncrowded, 0, longestWait-load.Oldest)
	switch {
	case inTime && (load.Outage || fits(load.Waiting, load.WaitingBulk, acknowledgedWork)):
		return acknowledge
	case inTime && trickleIsDue && !isBulk && float64(load.Waiting) < load.Pace*longestWait.Seconds():
		return trickle
	case fits(load.Spare, load.SpareBulk, spareWork):
		return mixOnly
	default:
		return turnAway
	}
}

// Takes implements intake.Backend.
func (r *Relay) Takes(client netip.Addr) bool {
	got, _ := r.welcome(client, 0)
	return got != turnAway
}

// welcome decides for a client, and counts the heads that it adds.
func (r *Relay) welcome(client netip.Addr, heads int) (got welcome, isBulk bool) {
	load, now, due := r.load(), time.Now(), r.trickleDue.Load()
	isBulk = r.clients.add(visitor.Of(client), heads)
	if got = welcomeOf(load, isBulk, due == nil || now.After(*due)); got == trickle && heads > 0 {
		next := now.Add(time.Duration(float64(trickleShare*heads) / max(load.Pace, 1) * float64(time.Second)))
		r.trickleDue.Store(&next)
	}
	return got, isBulk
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
	if periods := time.Since(t.halved) / acknowledgedWork; periods > 0 {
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
