package budget

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/visitor"
)

const (
	// oldPerClient is an hour's old heads for one client: an honest one has a head or two of each log.
	// A small network's publishers have room for more.
	oldPerClient = 32
	// FewOld is how many of those have priority.
	FewOld        = 4
	clientBuckets = 4096
)

// OldByClient gives each client a part of a relay's old heads, so that one that replays leaves room
// for others. It keeps no address. The zero value is ready.
type OldByClient struct {
	mu   sync.Mutex
	seed maphash.Seed
	// clearAt is when each bucket of clients will have its whole part again.
	clearAt map[uint64]time.Time
}

// Take reports whether a client is within its part, and whether it has sent only a few so far.
func (o *OldByClient) Take(client netip.Addr, relays int) (within, few bool) {
	part := min(max(oldPerClient, sharedQuota/4/(relays+4)), minBlindPerHour/2)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.clearAt == nil {
		o.seed, o.clearAt = maphash.MakeSeed(), map[uint64]time.Time{}
	}
	// A client has two buckets and goes by the emptier, so that it seldom shares a flooder's debt.
	hash, now := maphash.Comparable(o.seed, visitor.Of(client)), time.Now()
	buckets := [2]uint64{hash % clientBuckets, hash / clientBuckets % clientBuckets}
	debt := max(min(o.clearAt[buckets[0]].Sub(now), o.clearAt[buckets[1]].Sub(now)), 0) + time.Hour/time.Duration(part)
	for _, bucket := range buckets {
		if clearAt := now.Add(debt); debt <= time.Hour && clearAt.After(o.clearAt[bucket]) {
			o.clearAt[bucket] = clearAt
		}
	}
	return debt <= time.Hour, debt <= FewOld*time.Hour/time.Duration(part)
}
