package custody

import (
	"slices"
	"sync"
	"time"
)

// delays is how long custodians took for their last few confirmations. It tells
// one silent custodian from a network, or an owner, that is slow altogether.
type delays struct {
	mu   sync.Mutex
	last [2 * maxSlots]time.Duration
	next int
}

func (d *delays) add(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last[d.next] = took
	d.next = (d.next + 1) % len(d.last)
}

// usual is the median, which a few custodians cannot raise by dawdling.
func (d *delays) usual() time.Duration {
	d.mu.Lock()
	sorted := d.last
	d.mu.Unlock()
	slices.Sort(sorted[:])
	return sorted[(len(sorted)-1)/2]
}
