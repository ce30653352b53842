package flow

import (
	"math"
	"slices"
)

const (
	// wholeRound is what a head of a sender with one turn takes of a link's rounds.
	wholeRound = 1 << 10
	// The yardstick is the sender that ranks last in the neediest fifth, but no higher than leastRank.
	// More senders than can be liars rank above it, so they cannot move it far.
	neediestIn, leastRank = 5, 8
	sendersPerLiar        = 20
	// needUnit is coarse, so that a carrier cannot watch a quiet relay's last head wait for its receipt.
	needUnit = 50
	// In a shortage a source has shortTrip seconds of its part of the road unanswered, and leastInShortage heads more.
	shortTrip, leastInShortage = 2, 2
	// A backlog takes no more than mostTrips, so that windows stay open if trips are long for another reason.
	mostTrips = 16
	queueLife = 10 * span
)

// Need is a relay's word about the heads that have had their crowd.
type Need struct {
	// Backlog counts those without a receipt, in needUnits, from one.
	Backlog uint32 `cbor:"b,omitzero"`
	// Drain is how many seconds those would take at its pace. It is zero unless the road has long kept some back.
	Drain uint32 `cbor:"d,omitzero"`
}

// Needs takes a sender's word.
func (h *Hop[Head]) Needs(from string, need Need) {
	if s := h.senderOf[from]; s != nil {
		s.need = need
	}
}

func (h *Hop[Head]) yardstickRank() int {
	return max(len(h.senders)/neediestIn, min(leastRank, len(h.senders)/2+1))
}

// Yardstick has the backlog that a fifth of the senders reach, and the drain that more do than can be liars.
func (h *Hop[Head]) Yardstick() Need {
	if h.yardstick.Backlog > 0 && h.now-h.measuredAt < span {
		return h.yardstick
	}
	backlogs, drains := []uint32{0}, []uint32{0}
	for _, s := range h.senders {
		backlogs, drains = append(backlogs, s.need.Backlog), append(drains, s.need.Drain)
	}
	slices.Sort(backlogs)
	slices.Sort(drains)
	at := len(drains) - h.yardstickRank()
	h.yardstick, h.measuredAt = Need{max(backlogs[at], 1), drains[max(len(h.senders)-len(h.senders)/sendersPerLiar-1, 0)]}, h.now
	return h.yardstick
}

// HasQueues reports whether heads have lately had to queue here. If not, long trips have another cause than a full road.
func (h *Hop[Head]) HasQueues() bool {
	return h.agenda.queuedAt > 0 && h.agenda.beats-h.agenda.queuedAt < queueLife
}

// stride is the part of a round that one of a sender's heads takes. Turns follow its backlog, from one for the
// yardstick up to the yardstick's rank. That is what the busiest relay needs if traffic
// falls off with rank, so a liar's word gets it about as much as that relay has.
func (h *Hop[Head]) stride(s *sender) uint64 {
	if s.need.Backlog == 0 {
		return wholeRound
	}
	stride := wholeRound * uint64(h.Yardstick().Backlog) / uint64(s.need.Backlog)
	return max(min(stride, wholeRound), wholeRound/uint64(h.yardstickRank()), 1)
}

// Need is what to tell the carriers.
func (s *Source[Head]) Need() Need {
	need := Need{Backlog: uint32((s.Backlog-s.Bulk)/needUnit + 1)}
	if s.isKeptBack() {
		need.Drain = uint32(float64(s.Backlog/needUnit*needUnit) / max(s.window.mean, 1))
	}
	return need
}

func (s *Source[Head]) isKeptBack() bool { return s.now-s.emptiedAt > shortTrip*span }

func (s *Source[Head]) inShortage() bool {
	return !s.Clear && s.UsualDrain > shortTrip && s.isKeptBack()
}

// mostOut gives each relay in a shortage a window in proportion to its backlog, so that all wait about
// equally long, and in their backlogs. While trips are quicker than shortTrip, all windows grow.
func (s *Source[Head]) mostOut() int {
	if !s.inShortage() {
		return math.MaxInt
	}
	trip := shortTrip * span
	if len(s.trips) > 0 {
		trip = max(trip, 2*slices.Min(s.trips)) // The way itself may be long.
	}
	return leastInShortage + s.Backlog*trip/min(s.UsualDrain*span, mostTrips*trip)
}
