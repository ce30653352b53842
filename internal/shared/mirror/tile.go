package mirror

import (
	"cmp"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	tileHeight = source.TileHeight
	tileWidth  = source.TileWidth
	// levels of tiles cover a tree of 2^62 entries.
	levels = 8
)

// place says where in the tree a tile is.
type place struct {
	level int
	index int64
}

// edgeAt is the place of the unfinished tile at level in a tree of size entries.
func edgeAt(level int, size int64) place {
	return place{level, size >> (tileHeight * (level + 1))}
}

func (p place) parent() place { return place{p.level + 1, p.index / tileWidth} }

// slot is the node of the parent that holds this tile's root.
func (p place) slot() node { return node(tileWidth + p.index%tileWidth) }

func (p place) entries() span { return span{p.offset(0), p.offset(tileWidth)} }

// compare puts parents before their children.
func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(q.level, p.level), cmp.Compare(p.index, q.index))
}

// dividing finds the one tile in which a positive size falls between two slots,
// and the second of those. Whoever knows that boundary knows the root at size.
func dividing(size int64) (at place, slot byte) {
	level := bits.TrailingZeros64(uint64(size)) / tileHeight
	return edgeAt(level, size), byte(size >> (tileHeight * level))
}

// offset is the number of entries before slot.
func (p place) offset(slot int) int64 {
	return (p.index*tileWidth + int64(slot)) << (tileHeight * p.level)
}

// locate finds the index-th subtree of 2^height entries.
func locate(height int, index int64) (place, node) {
	perTile := int64(tileWidth) >> (height % tileHeight)
	return place{height / tileHeight, index / perTile}, node(perTile + index%perTile)
}

// node numbers the subtrees of a tile as in a binary heap: 1 is the root, and
// n has the children 2n and 2n+1. The 256 nodes at the bottom are the slots.
type node int

const rootNode node = 1

func (n node) height() int { return tileHeight + 1 - bits.Len(uint(n)) }
func (n node) first() int  { return int(n)<<n.height() - tileWidth }
func (n node) end() int    { return n.first() + 1<<n.height() }

// tile is what is known of eight layers of the tree. A log's tile knows every
// slot; a proof knows one path. Either way a parent of two known nodes is known
// and is their hash, so that whoever trusts a node may trust all below it.
type tile struct {
	// Most old tiles hold one path, so only known hashes take room.
	hashes []head.Hash
	index  [2 * tileWidth]uint16 // into hashes, from 1; zero for an unknown node
}

func (t *tile) known(n node) bool { return t.index[n] != 0 }

// hash is for known nodes only.
func (t *tile) hash(n node) head.Hash { return t.hashes[t.index[n]-1] }

func (t *tile) put(n node, hash head.Hash) {
	if t.known(n) {
		t.hashes[t.index[n]-1] = hash
		return
	}
	t.hashes = append(t.hashes, hash)
	t.index[n] = uint16(len(t.hashes))
}

func (t *tile) clone() *tile { return &tile{hashes: slices.Clone(t.hashes), index: t.index} }

// newTile has room for the given number of pieces and their ancestors.
func newTile(pieces int) *tile {
	return &tile{hashes: make([]head.Hash, 0, 2*min(pieces, tileWidth))}
}

// slotsTile makes a tile of the hashes that a log serves.
func slotsTile(data []byte) *tile {
	t := newTile(len(data) / tlog.HashSize)
	for slot := range len(data) / tlog.HashSize {
		t.set(node(tileWidth+slot), head.Hash(data[slot*tlog.HashSize:]))
	}
	return t
}

// get may be called on a nil tile, which knows nothing.
func (t *tile) get(n node) (head.Hash, bool) {
	if t == nil || !t.known(n) {
		return head.Hash{}, false
	}
	return t.hash(n), true
}

// set records a node, and the ancestors that it completes.
func (t *tile) set(n node, hash head.Hash) {
	t.put(n, hash)
	for ; n > rootNode && t.known(n^1); n /= 2 {
		t.put(n/2, tlog.NodeHash(t.hash(n&^1), t.hash(n|1)))
	}
}

// opened reports whether both children of n are known.
func (t *tile) opened(n node) bool {
	return t != nil && n < tileWidth && t.known(2*n) && t.known(2*n+1)
}

// refine takes from other, which nobody has vouched for, whatever hangs below a
// node on which the two agree. It reports whether that was anything new.
func (t *tile) refine(other *tile) (changed bool) {
	t.hashes = slices.Grow(t.hashes, max(len(other.hashes)-len(t.hashes), 0))
	for n := rootNode; n < tileWidth; n++ {
		if t.known(n) && !t.opened(n) && other.opened(n) && other.hash(n) == t.hash(n) {
			for _, child := range [2]node{2 * n, 2*n + 1} {
				t.put(child, other.hash(child))
			}
			changed = true
		}
	}
	return changed
}

// addsTo reports whether t knows a node that other does not.
func (t *tile) addsTo(other *tile) bool {
	for n, i := range &t.index {
		if i != 0 && other.index[n] == 0 {
			return true
		}
	}
	return false
}

// touches reports whether t and other agree on some node.
func (t *tile) touches(other *tile) bool {
	for n := rootNode; n < 2*tileWidth; n++ {
		if t.known(n) && other.known(n) && t.hash(n) == other.hash(n) {
			return true
		}
	}
	return false
}

// width is the number of slots that the known nodes cover.
func (t *tile) width() (slots int) {
	for n := rootNode; n < 2*tileWidth; n++ {
		if t.known(n) {
			slots = max(slots, n.end())
		}
	}
	return slots
}

// denseWidth is the number of slots that are known, counting from the first.
func (t *tile) denseWidth() (width int) {
	for t != nil && width < tileWidth && t.known(node(tileWidth+width)) {
		width++
	}
	return width
}

// hasSlots reports whether t knows the slots in data, and nothing beyond them.
func (t *tile) hasSlots(data []byte) bool {
	if width := len(data) / tlog.HashSize; t == nil || t.denseWidth() != width || t.width() != width {
		return false
	}
	for n := node(tileWidth); len(data) > 0; n, data = n+1, data[tlog.HashSize:] {
		if t.hash(n) != head.Hash(data) {
			return false
		}
	}
	return true
}

// cuts marks boundaries between slots: cuts[i] is the one before slot i.
type cuts [tileWidth + 1]bool

// within reports whether a cut runs through n.
func (c *cuts) within(n node) bool {
	for slot := n.first() + 1; slot < n.end(); slot++ {
		if c[slot] {
			return true
		}
	}
	return false
}

// A tile is stored as its pieces: the smallest known nodes, left to right. One
// byte leads each run of pieces of one height, with the height in its top three
// bits and the length of the run, less one, below.
const (
	runBits = 5
	maxRun  = 1 << runBits
)

func (t *tile) encode() []byte {
	return t.encodeOpening(func(node) bool { return true })
}

// encodePruned encodes just enough of t to know the tree on both sides of each cut.
func (t *tile) encodePruned(keep *cuts) []byte { return t.encodeOpening(keep.within) }

func (t *tile) encodeOpening(wanted func(node) bool) (data []byte) {
	if t == nil {
		return nil
	}
	lead := -1
	data = slices.Grow(data, len(t.hashes)*tlog.HashSize/2+tileWidth)
	var visit func(n node)
	visit = func(n node) {
		if n == rootNode || n < tileWidth && (!t.known(n) || t.opened(n) && wanted(n)) {
			visit(2 * n)
			visit(2*n + 1)
			return
		}
		if !t.known(n) {
			return
		}
		if lead >= 0 && int(data[lead]>>runBits) == n.height() && data[lead]%maxRun < maxRun-1 {
			data[lead]++
		} else {
			lead, data = len(data), append(data, byte(n.height()<<runBits))
		}
		data = append(data, t.hashes[t.index[n]-1][:]...)
	}
	visit(rootNode)
	return data
}

// decodeTile returns nil unless data is a row of aligned pieces. The hashes are
// not authenticated yet.
func decodeTile(data []byte) *tile {
	t, slot := newTile(len(data)/tlog.HashSize), 0
	for len(data) > 0 {
		height, run := int(data[0]>>runBits), int(data[0]%maxRun)+1
		data = data[1:]
		if len(data) < run*tlog.HashSize || slot%(1<<height) != 0 || slot+run<<height > tileWidth {
			return nil
		}
		for range run {
			t.set(node((tileWidth+slot)>>height), head.Hash(data))
			data, slot = data[tlog.HashSize:], slot+1<<height
		}
	}
	return t
}

// omits reports whether a stored tile is well formed, and n lies inside one of its pieces.
func omits(data []byte, n node) (inside bool) {
	slot := 0
	for len(data) > 0 {
		height, run := int(data[0]>>runBits), int(data[0]%maxRun)+1
		if len(data) <= run*tlog.HashSize {
			return false
		}
		end := slot + run<<height
		inside = inside || slot <= n.first() && n.first() < end && height > n.height()
		data, slot = data[1+run*tlog.HashSize:], end
	}
	return inside && slot == tileWidth
}
