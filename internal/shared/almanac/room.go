package almanac

import "keelstone.example/treepollen/head"

// A Room lends a few look-ups the memory for their hashes and proofs, which are most of what a hand-in would allocate.
// Whoever keeps one of those longer than the Room must copy it. If a Room is nil or full, they are on the heap.
type Room struct {
	hashes [384]head.Hash
	used   int
}

// Clear ends the life of all that the Room has lent.
func (r *Room) Clear() { r.used = 0 }

// take returns an empty slice of some capacity.
func (r *Room) take(count int) []head.Hash {
	if r == nil || count > len(r.hashes)-r.used {
		return make([]head.Hash, 0, count)
	}
	r.used += count
	return r.hashes[r.used-count : r.used-count : r.used]
}

// MaxHeadsPerHour bounds the budget of a log with an almanac. One that may sign more can give each client a head of its own.
const MaxHeadsPerHour = 36_000
