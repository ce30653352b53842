package mix

import (
	"math/bits"
	"math/rand/v2"
	"sync"

	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/round"
)

const (
	// A head that has been drawn so often in vain may go to any relay of the pool, and then to any at all. Two earlier offers count as a draw.
	drawsInRound, drawsInPool = 3, 6
	// triesToDraw bounds the search for a carrier that is up.
	triesToDraw = 8
)

// Roads draws the carrier of each head. The pool is a stretch of the ring that moves slowly, so its connections stay open.
// A round's carriers are a few of the pool, and the same at all relays, so heads share frames.
//
// Every relay draws from the same carriers, for each head apart. So an auditor learns nothing from
// a head's carrier, even with marked heads of its own.
type Roads struct {
	mu             sync.Mutex
	rand           *rand.Rand
	relays         []string
	pool, carriers int
}

// NewRoads takes the relays in ring order, and the most that a pool and a round have.
// Outside tests, seed must be secret and random.
func NewRoads(relays []string, pool, carriers int, seed [32]byte) *Roads {
	return &Roads{
		rand:   rand.New(rand.NewChaCha8(seed)), //nolint:gosec // ChaCha8 is a cryptographic generator.
		relays: relays, pool: min(pool, len(relays)), carriers: min(carriers, pool, len(relays)),
	}
}

// Carrier draws a relay that is up, which may be this one. It may find none.
func (r *Roads) Carrier(lot round.Lot, try runner.Try, up func(string) bool) string {
	for range triesToDraw {
		if name := r.draw(lot, try.Draws+try.Offers/2); up(name) {
			return name
		}
	}
	return ""
}

func (r *Roads) draw(lot round.Lot, draws int) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var inPool int
	switch {
	case draws >= drawsInPool:
		return r.relays[r.rand.IntN(len(r.relays))]
	case draws >= drawsInRound || lot.Round == 0:
		inPool = r.rand.IntN(r.pool)
	default:
		inPool = (partOf(r.pool, lot.Round) + r.rand.IntN(r.carriers)) % r.pool
	}
	return r.relays[(partOf(len(r.relays), uint64(lot.Turn)<<48)+inPool)%len(r.relays)]
}

// partOf reads its second argument as a fraction, so that relays whose editions differ in a few nodes still nearly agree.
func partOf(whole int, fraction uint64) int {
	part, _ := bits.Mul64(uint64(whole), fraction)
	return int(part)
}
