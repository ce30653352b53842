package relay

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/visitor"
)

const (
	// A relay acknowledges acknowledgedWork of its road's time. Logs take turns there, so the
	// busiest one's heads may wait three times as long.
	acknowledgedWork = 30 * time.Second
	// It mixes spareWork more with "retry". At two thirds of its capacity, that is out within ten minutes.
	spareWork = 150 * time.Second
	// leastPace, in heads a second, keeps room for the largest hand-in however slow the road has been.
	leastPace = 20
	// In the second half of a line, a client may have had one part in clientShare of what is left.
	clientShare = 64
)

// A welcome is what becomes of a hand-in's heads that must go up.
type welcome int

const (
	acknowledge welcome = iota
	mixOnly             // "retry", and they go up behind the acknowledged ones
	turnAway            // "retry", and they are not even checked
)

// A strain is how far a relay is behind. It counts each hand-in's heads, whoever else has them.
type strain struct {
	waiting, spare int     // heads, acknowledged and not
	pace           float64 // heads a second that the road takes, or 0 if it has taken all so far
	hasRoad        bool
}

// welcomeOf decides what a client gets who has lately added so many heads. It sees no head, so it
// shows nothing of one. A head that conflicts with the mirror needs no welcome.
func welcomeOf(s strain, lately int) welcome {
	fits := func(heads int, work time.Duration) bool {
		limit := int(max(s.pace, leastPace) * work.Seconds())
		return heads < limit/2 || heads+clientShare*lately < limit
	}
	switch {
	case !s.hasRoad || s.pace == 0 || fits(s.waiting, acknowledgedWork):
		return acknowledge
	case fits(s.spare, spareWork):
		return mixOnly
	default:
		return turnAway
	}
}

// welcome decides for a client, and counts the heads that it adds.
func (r *Relay) welcome(client netip.Addr, heads int) welcome {
	load := r.load()
	return welcomeOf(strain{load.Waiting, load.Spare, load.Pace, load.HasRoad}, r.clients.add(visitor.Of(client), heads))
}

// Takes implements intake.Backend.
func (r *Relay) Takes(client netip.Addr) bool { return r.welcome(client, 0) != turnAway }

// tallyCells is many more than the flooders that clientShare holds back.
const tallyCells = 1 << 12

// A tally counts the heads that each client has lately added, in fixed memory and without keeping an
// address. A keyed hash gives a client two cells, and the lesser counts. The zero value is not ready.
type tally struct {
	seed maphash.Seed

	mu     sync.Mutex
	cells  [tallyCells]int32
	halved time.Time
}

func newTally() *tally { return &tally{seed: maphash.MakeSeed(), halved: time.Now()} }

// add returns the client's count from before.
func (t *tally) add(client visitor.ID, heads int) int {
	hash := maphash.Comparable(t.seed, client)
	t.mu.Lock()
	defer t.mu.Unlock()
	if periods := time.Since(t.halved) / acknowledgedWork; periods > 0 {
		for i := range t.cells {
			t.cells[i] >>= periods
		}
		t.halved = time.Now()
	}
	first, second := &t.cells[hash%tallyCells], &t.cells[hash>>32%tallyCells]
	before := min(*first, *second)
	*first, *second = max(*first, before+int32(heads)), max(*second, before+int32(heads))
	return int(before)
}
