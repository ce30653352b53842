package almanac

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

// A spine is the tree above a log's labels. Each look-up takes some thirty hashes from it, so it is
// two flat arrays in which siblings lie together: in a map, nearly each of those was a miss of the cache.
type spine struct {
	end int64
	// peaks has the node of each level's peak.
	peaks  [maxLevel + 1]int32
	hashes []head.Hash
	// below has a node's left child, which the right one follows. For a label it has ^ its place.
	below []int32
}

// newSpine needs labels that make up a tree of that size.
func newSpine(labels []Label, end int64) *spine {
	s := &spine{end: end, hashes: make([]head.Hash, 0, 2*len(labels)), below: make([]int32, 0, 2*len(labels))}
	add := func(count int) (first int32) {
		first = int32(len(s.below))
		s.hashes, s.below = append(s.hashes, make([]head.Hash, count)...), append(s.below, make([]int32, count)...)
		return first
	}
	next := len(labels) - 1
	var fill func(node int32, r Range)
	fill = func(node int32, r Range) {
		if labels[next].Range == r {
			s.hashes[node], s.below[node] = labels[next].Hash, ^int32(next)
			next--
			return
		}
		child := add(2)
		left, right := r.Halves()
		fill(child+1, right)
		fill(child, left)
		s.hashes[node], s.below[node] = tlog.NodeHash(s.hashes[child], s.hashes[child+1]), child
	}
	for peak := range Peaks(end) {
		s.peaks[peak.Level] = add(1)
		fill(s.peaks[peak.Level], peak)
	}
	return s
}

// descend goes towards an entry before the end, and stops at a label or at the lowest level.
func (s *spine) descend(entry int64, lowest int) (node int32, level int) {
	level = bits.Len64(uint64(entry^s.end)) - 1
	for node = s.peaks[level]; level > lowest && s.below[node] >= 0; {
		level--
		node = s.below[node] + int32(entry>>level&1)
	}
	return node, level
}

func (s *spine) hashOf(r Range) (head.Hash, bool) {
	if r.Hi() > s.end {
		return head.Hash{}, false
	}
	node, level := s.descend(r.Lo(), r.Level)
	return s.hashes[node], level == r.Level
}

func (s *spine) placeOf(size int64) int {
	node, _ := s.descend(size-1, 0)
	return int(^s.below[node])
}

// appendSiblings appends those of a label's way up, one for each level. It gives zeros for any that reach beyond the end.
func (s *spine) appendSiblings(hashes []head.Hash, label Range) []head.Hash {
	entry, start, levels := label.Lo(), len(hashes), bits.Len64(uint64(s.end))
	hashes = slices.Grow(hashes, levels-label.Level)[:start+levels-label.Level]
	siblings, top := hashes[start:], bits.Len64(uint64(entry^s.end))-1
	clear(siblings[top-label.Level:])
	for peak := range Peaks(entry >> top << top) {
		siblings[peak.Level-label.Level] = s.hashes[s.peaks[peak.Level]]
	}
	for node, level := s.peaks[top], top-1; level >= label.Level; level-- {
		children, side := s.below[node], int32(entry>>level&1)
		siblings[level-label.Level], node = s.hashes[children+1-side], children+side
	}
	return hashes
}
