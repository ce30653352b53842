package mirror

import (
	"slices"

	"keelstone.example/treepollen/head"
)

const (
	// cachedTiles is how many finished tiles of one log stay in memory, at up to 17 KiB each.
	cachedTiles = 24
	// newestTiles of them are there unasked. Older ones come back when they are read.
	newestTiles = 6
)

// branch is a tip and the subtree hashes that are known to hang from its root.
// It is not safe for concurrent use.
//
// The unfinished tiles on the right edge are in memory, and add up to the signed
// root. A finished tile comes from the shelf, and is used only if it adds up to
// its slot in the tile above. So every answer rests on the log's signature, and
// a damaged disk can cost an answer but never change one.
type branch struct {
	tip  head.Head
	tail tail
	edge [levels]*tile

	shelf shelf
	cache map[place]*tile
	// dirty holds the finished tiles that are not on the shelf yet.
	dirty map[place]*tile
	// grown holds the sizes whose roots may be new; damaged, the entries of
	// tiles that failed to verify. The branch's owner empties both.
	grown, damaged spanSet
}

func newBranch(shelf shelf) *branch {
	return &branch{shelf: shelf, cache: map[place]*tile{}, dirty: map[place]*tile{}}
}

func (b *branch) size() int64 { return b.tail.Span.Hi }

func (b *branch) isEdge(at place) bool { return at == edgeAt(at.level, b.tail.Span.Lo) }

// tileAt returns an authenticated tile, or nil if not even its root is known.
// The caller must not change it.
func (b *branch) tileAt(at place) *tile {
	if at.level >= levels || at.index > edgeAt(at.level, b.tail.Span.Lo).index {
		return nil
	}
	if b.isEdge(at) {
		return b.edge[at.level]
	}
	if t := b.dirty[at]; t != nil {
		return t
	}
	if t := b.cache[at]; t != nil {
		return t
	}
	root, ok := b.tileAt(at.parent()).get(node(tileWidth + at.index%tileWidth))
	if !ok {
		return nil
	}
	t := b.unshelve(at, root)
	b.remember(at, t)
	return t
}

func (b *branch) unshelve(at place, root head.Hash) *tile {
	if data, ok := b.shelf.tile(at); ok {
		t := decodeTile(data)
		if stored, ok := t.get(rootNode); ok && stored == root {
			return t
		}
		b.damaged.add(span{at.offset(0), at.offset(tileWidth)})
	}
	t := new(tile)
	t.set(rootNode, root)
	return t
}

func (b *branch) remember(at place, t *tile) {
	if len(b.cache) >= cachedTiles {
		for random := range b.cache {
			delete(b.cache, random)
			break
		}
	}
	b.cache[at] = t
}

func (b *branch) hash(s span) (head.Hash, bool) {
	if b.tip.IsZero() || s.Hi < 0 || s.Hi > b.size() {
		return head.Hash{}, false
	}
	return subtreeHash(s, b.tail, b.tileAt)
}

func (b *branch) rootAt(size int64) (head.Hash, bool) { return b.hash(span{0, size}) }

func (b *branch) contains(tree head.Tree) bool {
	root, ok := b.rootAt(tree.N)
	return ok && root == tree.Hash
}

func (b *branch) prove(from, to int64) (head.Proof, bool) {
	if b.tip.IsZero() || from < 0 || from > to || to > b.size() {
		return nil, false
	}
	proof := head.Proof{}
	if from == 0 || from == to {
		return proof, true
	}
	for _, s := range proofSpans(from, to) {
		if s == (span{0, from}) {
			continue
		}
		hash, ok := b.hash(s)
		if !ok {
			return nil, false
		}
		proof = append(proof, hash)
	}
	return proof, true
}

// start throws the branch away and begins another with p, a verified patch of
// tip. Shelved tiles stay: they come back into use if they verify.
func (b *branch) start(tip head.Head, p patch) {
	clear(b.cache)
	b.edge = [levels]*tile{}
	b.grown.add(span{0, tip.Size() + 1})
	b.setTip(tip, p)
}

// extend moves to tip, if p, a verified patch of tip, shows that the present
// tip is a prefix of it. This is the only way in which a branch grows.
func (b *branch) extend(tip head.Head, p patch) bool {
	if tip.Size() < b.size() || p.tail.Span.Lo < b.tail.Span.Lo || !p.contains(b.tip.Tree()) {
		return false
	}
	b.grown.add(span{b.tail.Span.Lo + 1, tip.Size() + 1})
	for at, t := range p.tiles {
		if at.index <= edgeAt(at.level, b.tail.Span.Lo).index {
			b.noteGrowth(at, b.tileAt(at), t)
		}
	}
	for level, old := range b.edge {
		if t := p.tiles[edgeAt(level, b.tail.Span.Lo)]; t != nil && t != old {
			t.refine(old)
		}
	}
	b.setTip(tip, p)
	return true
}

func (b *branch) setTip(tip head.Head, p patch) {
	b.tip, b.tail = tip, p.tail
	for level := range b.edge {
		b.edge[level] = p.tiles[edgeAt(level, p.tail.Span.Lo)]
	}
	grown := slices.Clone(b.grown)
	b.graft(p)
	b.grown = grown // the callers know better which roots are new
}

// absorb adds a verified patch of a tree that is no larger than the tip. One of
// the tip itself may reach into the tail, which graft cannot open.
func (b *branch) absorb(p patch) {
	opensTail := p.tail.Span.Hi == b.size() && p.tail.Span.Lo > b.tail.Span.Lo
	if !opensTail || !b.extend(b.tip, p) {
		b.graft(p)
	}
}

// graft adds whatever in p hangs from a hash that the branch has, so p need not
// be verified.
func (b *branch) graft(p patch) {
	for _, at := range p.topDown() {
		old := b.tileAt(at)
		if old == nil || old == p.tiles[at] {
			continue
		}
		t := old.clone()
		if !t.refine(p.tiles[at]) {
			continue
		}
		b.noteGrowth(at, old, t)
		if b.isEdge(at) {
			b.edge[at.level] = t
		} else {
			b.dirty[at] = t
			delete(b.cache, at)
		}
	}
}

// noteGrowth records the sizes at which t divides a node that old does not.
func (b *branch) noteGrowth(at place, old, t *tile) {
	first, last := tileWidth, -1
	for n := rootNode; n < tileWidth; n++ {
		if t.opened(n) && !old.opened(n) {
			middle := (2 * n).end()
			first, last = min(first, middle), max(last, middle)
		}
	}
	if last >= 0 {
		b.grown.add(span{at.offset(first), at.offset(last) + 1})
	}
}
