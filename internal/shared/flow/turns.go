package flow

import "slices"

const (
	// wholeRound is what a head of a sender with one turn takes of a link's rounds.
	wholeRound = 1 << 10
	// The yardstick is the sender that ranks last in the neediest fifth, but no higher than leastRank.
	// More senders than can be liars rank above it, so they cannot move it far.
	neediestIn, leastRank = 5, 8
	// needUnit is coarse, so that a carrier cannot watch a quiet relay's last head wait for its receipt.
	needUnit  = 50
	queueLife = 10 * span
)

// scale turns a need into turns.
type scale struct {
	yardstick, mostTurns float64
	measuredAt           int
}

// Needs takes a sender's word for its Need.
func (h *Hop[Head]) Needs(from string, need uint32) {
	if s := h.senderOf[from]; s != nil {
		s.need = need
	}
}

// measure bounds each sender's turns, so that the neediest together have no more than if traffic fell off with rank.
// So liars get no more each than the busiest relay, and leave the quiet ones their part.
func (h *Hop[Head]) measure() scale {
	needs := make([]float64, len(h.senders))
	for i, s := range h.senders {
		needs[i] = float64(max(s.need, 1))
	}
	slices.Sort(needs)
	rank := max(len(needs)/neediestIn, min(leastRank, len(needs)/2+1))
	needs = needs[len(needs)-rank:]
	var left, most float64
	for i := range rank {
		left += float64(rank) / float64(i+1)
	}
	for i, need := range needs {
		most = left / float64(rank-i)
		left -= min(need/needs[0], most)
	}
	return scale{needs[0], min(most, float64(rank)), h.now}
}

// HasQueues reports whether heads have lately had to queue here. If not, long trips have another cause than a full road.
func (h *Hop[Head]) HasQueues() bool {
	return h.agenda.queuedAt > 0 && h.agenda.beats-h.agenda.queuedAt < queueLife
}

// stride is the part of a round that one of a sender's heads takes. Turns follow its backlog, from one for the yardstick.
func (h *Hop[Head]) stride(s *sender) uint64 {
	if s.need <= 1 {
		return wholeRound
	}
	if h.scale.yardstick == 0 || h.now-h.scale.measuredAt >= span {
		h.scale = h.measure()
	}
	return uint64(wholeRound / max(min(float64(s.need)/h.scale.yardstick, h.scale.mostTurns), 1))
}

// Need is what to tell the carriers of so many heads that have had their crowd, and no receipt.
func Need(heads int) uint32 { return uint32(heads/needUnit + 1) }
