package intake

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// A source may send floodBurst bad heads at once, and then one every floodInterval.
	floodBurst    = 2048
	floodInterval = 10 * time.Millisecond
	floodBuckets  = 1 << 13
)

// A floodMeter tells which sources flood bad heads, in fixed memory and without
// keeping an address. A keyed hash gives each source two leaky buckets, and it
// floods only when both overflow, so sharing one with a flooder does no harm.
type floodMeter struct {
	seed  maphash.Seed
	start time.Time

	mu      sync.Mutex
	emptyAt [floodBuckets]time.Duration // since start
}

func newFloodMeter() *floodMeter {
	return &floodMeter{seed: maphash.MakeSeed(), start: time.Now()}
}

func (m *floodMeter) buckets(from source) (first, second *time.Duration) {
	hash := maphash.Comparable(m.seed, from)
	return &m.emptyAt[hash%floodBuckets], &m.emptyAt[(hash>>32)%floodBuckets]
}

// charge records that a source sent bad heads.
func (m *floodMeter) charge(from source, heads int) {
	first, second := m.buckets(from)
	now := time.Since(m.start)
	m.mu.Lock()
	defer m.mu.Unlock()
	emptyAt := max(now, min(*first, *second)) + time.Duration(heads)*floodInterval
	*first, *second = max(*first, emptyAt), max(*second, emptyAt)
}

// flooding reports whether a source has used up its bad heads.
func (m *floodMeter) flooding(from source, suspect bool) bool { return m.lacks(from, suspect, 0) }

// lacks reports whether a source has no room for so many more bad heads. A
// connection that is not itself suspect has twice as many, which leaves room for
// honest clients that share the flooder's address.
func (m *floodMeter) lacks(from source, suspect bool, heads int) bool {
	limit := floodBurst * floodInterval
	if !suspect {
		limit *= 2
	}
	first, second := m.buckets(from)
	now := time.Since(m.start)
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(*first, *second)-now+time.Duration(heads)*floodInterval > limit
}
