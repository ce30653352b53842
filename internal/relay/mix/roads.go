package mix

import (
	"math/rand/v2"
	"sync"

	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// MaxColumns is the longest row of the grid.
const MaxColumns = runner.MaxColumns

// Roads draws the way of each head. The relays stand in a grid, row by row in ring order. A head
// goes along its relay's row to a carrier, and along that column to an exit.
//
// Each head's exit is thus drawn evenly from all relays and apart from every other head's, over
// connections that stay open. An auditor learns nothing from it, even with marked heads of its own.
type Roads struct {
	mu            sync.Mutex
	rand          *rand.Rand
	relays        []string
	self, columns int
}

// NewRoads returns the roads of relays[self], in rows of at most maxColumns. Outside tests, seed
// must be secret and random.
func NewRoads(relays []string, self, maxColumns int, seed [32]byte) *Roads {
	return &Roads{
		rand:   rand.New(rand.NewChaCha8(seed)), //nolint:gosec // ChaCha8 is a cryptographic generator.
		relays: relays, self: self, columns: runner.Columns(len(relays), maxColumns),
	}
}

// Columns is the length of a row, and so the number of carriers.
func (r *Roads) Columns() int { return r.columns }

// OneRow reports whether each carrier is its own exit, as in a small network.
func (r *Roads) OneRow() bool { return r.columns == len(r.relays) }

// Carrier draws the first hop of one of this relay's heads, which may be the relay itself.
// Columns are drawn by their size. For a carrier that is not up, the next of its column stands in.
func (r *Roads) Carrier(up func(string) bool) string {
	return r.firstUp(r.draw(len(r.relays))%r.columns, r.self/r.columns, up)
}

// Exit draws the next hop of a head that this relay carries. It may be the relay itself.
func (r *Roads) Exit(up func(string) bool) string {
	column := r.self % r.columns
	return r.firstUp(column, r.draw(r.sizeOf(column)), up)
}

func (r *Roads) draw(n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rand.IntN(n)
}

func (r *Roads) sizeOf(column int) int { return (len(r.relays) - column + r.columns - 1) / r.columns }

// firstUp goes down a column from a row. It names nobody if the whole column is down.
func (r *Roads) firstUp(column, row int, up func(string) bool) string {
	size := r.sizeOf(column)
	for i := range size {
		if name := r.relays[column+(row+i)%size*r.columns]; up(name) {
			return name
		}
	}
	return ""
}
