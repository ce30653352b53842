package fair

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// tallyCells makes it rare for a sender to share both of its own with flooders.
	tallyCells = 1 << 12
	// Counts halve in each tallyLife.
	tallyLife = 30 * time.Second
)

// A Tally counts what each sender has lately brought, in fixed memory and without keeping a
// name. A keyed hash gives a sender two cells, and the lesser counts. It is safe for concurrent use.
type Tally[S comparable] struct {
	seed maphash.Seed

	mu     sync.Mutex
	cells  [tallyCells]int32
	total  int
	halved time.Time
}

// NewTally returns an empty Tally.
func NewTally[S comparable]() *Tally[S] {
	return &Tally[S]{seed: maphash.MakeSeed(), halved: time.Now()}
}

// Add returns the sender's count before this, less what others may have left in its cells.
func (t *Tally[S]) Add(sender S, count int) (before int) {
	hash := maphash.Comparable(t.seed, sender)
	t.mu.Lock()
	defer t.mu.Unlock()
	if periods := time.Since(t.halved) / tallyLife; periods > 0 {
		for i := range t.cells {
			t.cells[i] >>= periods
		}
		t.total, t.halved = t.total>>periods, time.Now()
	}
	first, second := &t.cells[hash%tallyCells], &t.cells[hash>>32%tallyCells]
	least := min(*first, *second)
	*first, *second = max(*first, least+int32(count)), max(*second, least+int32(count))
	t.total += count
	const noise = 4 // times a cell's part of the total
	return max(int(least)-noise*t.total/tallyCells, 0)
}
