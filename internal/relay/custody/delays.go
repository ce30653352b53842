package custody

import (
	"slices"
	"sync"
	"time"
)

// delays is how long each slot took for its last confirmation. It tells
// one silent custodian from a network, or an owner, that is slow altogether.
type delays struct {
	mu    sync.Mutex
	last  [maxSlots]time.Duration
	slots int
}

func (d *delays) add(slot, slots int, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last[slot], d.slots = took, slots
}

// usual is the median, which a few custodians cannot raise by dawdling.
func (d *delays) usual() time.Duration {
	d.mu.Lock()
	last, slots := d.last, max(d.slots, 1)
	d.mu.Unlock()
	slices.Sort(last[:slots])
	return last[(slots-1)/2]
}
