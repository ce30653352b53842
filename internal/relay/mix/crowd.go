package mix

import (
	"hash/maphash"
	"net/netip"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/visitor"
)

const (
	// CrowdSize is the number of distinct clients that make a crowd.
	CrowdSize = 50
	// spreadSize is the number of networks, IPv4 /16 or IPv6 /32, that make a crowd spread.
	spreadSize = 10
)

// crowd counts the clients whose heads have not been released, by keyed hash. A collision can
// only make it count too few.
type crowd struct {
	key               maphash.Seed
	clients, networks latest
}

func newCrowd() crowd {
	return crowd{key: maphash.MakeSeed(), clients: make(latest, 0, CrowdSize), networks: make(latest, 0, spreadSize)}
}

// hashOf stands for an address, under a key that never leaves memory.
func (c *crowd) hashOf(addr netip.Addr) uint64 { return maphash.Comparable(c.key, visitor.Of(addr)) }

func (c *crowd) add(addr netip.Addr, now time.Time) {
	id := visitor.Of(addr)
	network := id[:4]
	if addr.Unmap().Is4() {
		network = id[:14]
	}
	c.clients.see(c.hashOf(addr), now)
	c.networks.see(maphash.Bytes(c.key, network), now)
}

func (c *crowd) full() bool   { return c.clients.full() }
func (c *crowd) spread() bool { return c.full() && c.networks.full() }

// began is a time since which a full crowd has come.
func (c *crowd) began() time.Time { return c.clients[0].at }

func (c *crowd) forgetUntil(cutoff time.Time) {
	c.clients.forgetUntil(cutoff)
	c.networks.forgetUntil(cutoff)
}

// latest has the distinct hashes seen last, oldest first, as many as its capacity.
type latest []sighting

type sighting struct {
	sum uint64
	at  time.Time
}

func (l *latest) full() bool { return len(*l) == cap(*l) }

func (l *latest) see(sum uint64, now time.Time) {
	if i := slices.IndexFunc(*l, func(s sighting) bool { return s.sum == sum }); i >= 0 || l.full() {
		*l = slices.Delete(*l, max(i, 0), max(i, 0)+1)
	}
	*l = append(*l, sighting{sum, now})
}

func (l *latest) forgetUntil(cutoff time.Time) {
	*l = slices.DeleteFunc(*l, func(s sighting) bool { return !s.at.After(cutoff) })
}
