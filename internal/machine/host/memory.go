package host

import "cmp"

// DefaultMemory is a relay's limit. It leaves room in 256 MiB for what the Go runtime
// does not count, chiefly the pages of the binary itself.
const DefaultMemory = 200 << 20

// A Use is something in a relay that others can make grow.
type Use int

// Each use has a share of its own, so that a flood of one kind takes no room from another.
const (
	Connections   Use = iota
	HandIns           // large hand-ins and their answers
	OtherMessages     // the same for all other routes
	Unread            // heads that got "retry" before their check
	Tickets
	Road    // heads on their way up, the relay's own and those that it carries
	Almanac // its labels, the pages' indexes, and which neighbours have them
	// fixed has bounds of its own: the store, settled heads and their proofs, mirrors and peers.
	fixed
)

// shares are in MiB, and add up to DefaultMemory. Garbage lives in what they leave empty.
// Ordinary hand-ins, however many, leave it at least the two for large messages.
var shares = [...]int64{Connections: 40, HandIns: 20, OtherMessages: 12, Unread: 4, Tickets: 32, Road: 24, Almanac: 32, fixed: 36}

// Of returns the use's share of a limit, in bytes. Zero means DefaultMemory.
func (u Use) Of(limit int64) int {
	// Below the least, the largest valid requests would not fit. The most fits an int of 32 bits.
	const least, most = DefaultMemory / 2, 30 * DefaultMemory
	return int(min(max(cmp.Or(limit, DefaultMemory), least), most) / (DefaultMemory >> 20) * shares[u])
}

// MemoryFor returns the bytes that a relay has for a use.
func (e Env) MemoryFor(u Use) int { return u.Of(e.Memory) }
