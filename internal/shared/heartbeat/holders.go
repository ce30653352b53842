package heartbeat

import (
	"math"
	"math/bits"
)

// ownBit is this relay's own in holders, so that the door needs one look-up for a key.
const ownBit = 1

// holders says of each key which neighbours vouch for it. Most have the same keys, so they share one map, with a bit each.
type holders struct {
	byKey map[Key]uint64
	// A bit that is given back is retired until a sweep has cleared it. So a neighbour that
	// resets again and again costs no more than the keys that it sends.
	taken, retired uint64
	retiredKeys    int
}

// A holding is one neighbour's part of holders. The zero value has no keys.
type holding struct {
	bit  uint64
	keys int
}

// take applies an answer. It reports false, and keeps nothing of the neighbour, if that claims too much or there is no room.
func (h *holders) take(of *holding, a Answer) bool {
	if a.Reset {
		h.release(of)
	}
	if of.bit == 0 && !h.claimBit(of) {
		return false
	}
	for _, key := range a.Withdrawn {
		if set := h.byKey[key]; set&of.bit != 0 {
			h.put(key, set&^of.bit)
			of.keys--
		}
	}
	for _, key := range a.Vouched {
		if set := h.byKey[key]; set&of.bit == 0 {
			h.put(key, set|of.bit)
			of.keys++
		}
	}
	if of.keys > MaxKeys {
		h.release(of)
		return false
	}
	return true
}

func (h *holders) put(key Key, set uint64) {
	if set == 0 {
		delete(h.byKey, key)
	} else {
		h.byKey[key] = set
	}
}

func (h *holders) claimBit(of *holding) bool {
	if h.taken == math.MaxUint64 {
		h.sweep()
	}
	if h.taken == math.MaxUint64 {
		return false
	}
	of.bit = 1 << bits.TrailingZeros64(^h.taken)
	h.taken |= of.bit
	return true
}

func (h *holders) release(of *holding) {
	h.retired, h.retiredKeys = h.retired|of.bit, h.retiredKeys+of.keys
	*of = holding{}
	if 2*h.retiredKeys > len(h.byKey) {
		h.sweep()
	}
}

func (h *holders) sweep() {
	if h.retired == 0 {
		return
	}
	for key, set := range h.byKey {
		if set&h.retired != 0 {
			h.put(key, set&^h.retired)
		}
	}
	h.taken, h.retired, h.retiredKeys = h.taken&^h.retired, 0, 0
}
