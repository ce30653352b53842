package mix

import (
	"math/bits"
	"math/rand/v2"
	"sync"

	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/round"
)

const (
	// After so many offers a head may go to any relay.
	offersInRound = 3
	// triesToDraw bounds the search for a carrier that is up.
	triesToDraw = 8
)

// Roads draws the carrier of each head. A round's carriers are a short stretch of the ring, and the same at all relays,
// so heads share frames. It may lie anywhere, so a log cannot wait for a time when many of them collude.
//
// Every relay draws from the same carriers, for each head apart. So an auditor learns nothing from
// a head's carrier, even with marked heads of its own.
type Roads struct {
	mu       sync.Mutex
	rand     *rand.Rand
	relays   []string
	carriers int
}

// NewRoads takes the relays in ring order, and the most carriers that a round has.
// Outside tests, seed must be secret and random.
func NewRoads(relays []string, carriers int, seed [32]byte) *Roads {
	return &Roads{
		rand:   rand.New(rand.NewChaCha8(seed)), //nolint:gosec // ChaCha8 is a cryptographic generator.
		relays: relays, carriers: min(carriers, len(relays)),
	}
}

// Carrier draws a relay that is up, which may be this one. It may find none.
// A head that is drawn again has missed its round's frames, and may take any relay.
func (r *Roads) Carrier(lot round.Lot, try runner.Try, up func(string) bool) string {
	widening := []func() int{
		func() int { return partOf(len(r.relays), uint64(lot)) + r.draw(r.carriers) },
		func() int { return r.draw(len(r.relays)) },
	}
	if try.Offers >= offersInRound || try.Draws > 0 || lot == 0 {
		widening = widening[1:]
	}
	for _, place := range widening {
		for range triesToDraw {
			if name := r.relays[place()%len(r.relays)]; up(name) {
				return name
			}
		}
	}
	return ""
}

func (r *Roads) draw(n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rand.IntN(n)
}

// partOf reads its second argument as a fraction, so that relays whose editions differ in a few nodes still nearly agree.
func partOf(whole int, fraction uint64) int {
	part, _ := bits.Mul64(uint64(whole), fraction)
	return int(part)
}
