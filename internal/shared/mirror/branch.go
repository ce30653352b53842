package mirror

import "keelstone.example/treepollen/head"

// branch is a tip and the subtree hashes that are known to hang from its root.
// Only a copy that nobody changes is safe for concurrent use. Tiles never change
// once they are part of a branch.
//
// The unfinished tiles on the right edge are in memory, and add up to the signed
// root. A finished tile comes from the shelf, and is used only if it adds up to
// its slot in the tile above. So every answer rests on the log's signature, and
// a damaged disk can cost an answer but never change one.
type branch struct {
	tip  head.Head
	tail tail
	edge [levels]*tile

	shelf   shelf
	catalog *catalog
	memory  memory
	// dirty holds the finished tiles that are not on the shelf yet.
	dirty map[place]*tile
	// grown holds the sizes whose roots may be new. The owner empties it.
	grown spanSet
}

func newBranch(shelf shelf, memory memory) *branch {
	return &branch{shelf: shelf, catalog: new(catalog), memory: memory, dirty: map[place]*tile{}}
}

func (b *branch) size() int64 { return b.tail.Span.Hi }

// frontier is where the tiles end and the tail begins.
func (b *branch) frontier() int64 { return b.tail.Span.Lo }

func (b *branch) edgeOf(level int) place { return edgeAt(level, b.frontier()) }

func (b *branch) reaches(s span) bool { return !b.tip.IsZero() && s.Hi >= 0 && s.Hi <= b.size() }

func (b *branch) isEdge(at place) bool { return at == b.edgeOf(at.level) }

func (b *branch) inMemory(at place) *tile {
	if t := b.dirty[at]; t != nil {
		return t
	}
	return b.memory.tile(at)
}

// tileAt returns an authenticated tile, or nil if not even its root is known.
// The caller must not change it.
func (b *branch) tileAt(at place) *tile {
	if at.level >= levels || at.index > b.edgeOf(at.level).index {
		return nil
	}
	if b.isEdge(at) {
		return b.edge[at.level]
	}
	if t := b.inMemory(at); t != nil {
		return t
	}
	r := b.reader()
	if t := r.unshelve(at); t != nil {
		return t
	}
	root, ok := r.node(at.parent(), at.slot())
	if !ok {
		return nil
	}
	t := new(tile)
	t.set(rootNode, root)
	return t
}

// recall brings a tile from the shelf into memory, as if it had just been written.
func (b *branch) recall(at place) {
	if edge := b.edgeOf(at.level); at.index >= 0 && at.index < edge.index {
		b.memory.wrote(at, b.reader().unshelve(at), edge)
	}
}

func (b *branch) stored(at place) ([]byte, bool) {
	if !b.catalog.mayHave(at) {
		return nil, false
	}
	return b.shelf.tile(at)
}

// lacking lists a finished tile, and those above it without which it cannot be
// verified. The list is empty if that would take an unfinished one.
func (b *branch) lacking(at place, get func(place, node) (head.Hash, bool)) (places []place) {
	for ; at.index < b.edgeOf(at.level).index; at = at.parent() {
		places = append(places, at)
		if _, known := get(at.parent(), at.slot()); known {
			return places
		}
	}
	return nil
}

func (b *branch) rootAt(size int64) (head.Hash, bool) { return b.reader().hash(span{0, size}) }

func (b *branch) contains(tree head.Tree) bool {
	root, ok := b.rootAt(tree.N)
	return ok && root == tree.Hash
}

func (b *branch) prove(from, to int64) (head.Proof, bool) {
	if b.tip.IsZero() || from < 0 || from > to || to > b.size() {
		return nil, false
	}
	return makeProof(from, to, b.reader().hash)
}

func (b *branch) bridge(from int64, to head.Tree) (Bridge, bool) {
	return makeBridge(from, to, b.reader().hash)
}

// start throws the branch away and begins another with p, a verified patch of
// tip. Of the old one stays what hangs from the new, on the shelf too.
func (b *branch) start(tip head.Head, p patch) {
	old := newPatch(0)
	for level, t := range b.edge {
		if t != nil {
			old.tiles[b.edgeOf(level)] = t
		}
	}
	b.memory = b.memory.fresh()
	b.edge = [levels]*tile{}
	b.grown.add(span{0, tip.Size() + 1})
	b.setTip(tip, p)
	b.graft(old)
}

// extend moves to tip, if p, a verified patch of tip, shows that the present
// tip is a prefix of it. This is the only way in which a branch grows.
func (b *branch) extend(tip head.Head, p patch) bool {
	if tip.Size() < b.size() || p.tail.Span.Lo < b.frontier() || !p.contains(b.tip.Tree()) {
		return false
	}
	b.grown.add(span{b.frontier() + 1, tip.Size() + 1})
	for level, old := range b.edge {
		at := b.edgeOf(level)
		if t := p.tiles[at]; old != nil && t != nil && t != old {
			// Most upper tiles are as they were, and need not be copied or stored again.
			if t.addsTo(old) {
				b.noteGrowth(at, old, t)
				t = t.clone()
				t.refine(old)
				p.tiles[at] = t
			} else {
				p.tiles[at] = old
			}
		}
	}
	b.setTip(tip, p)
	return true
}

func (b *branch) setTip(tip head.Head, p patch) {
	b.tip, b.tail = tip, p.tail
	for level := range b.edge {
		b.edge[level] = p.tiles[b.edgeOf(level)]
	}
	b.graft(p)
}

// absorb adds a verified patch of a tree that is no larger than the tip. One of
// the tip itself may reach into the tail, which graft cannot open.
func (b *branch) absorb(p patch) {
	opensTail := p.tail.Span.Hi == b.size() && p.tail.Span.Lo > b.frontier()
	if !opensTail || !b.extend(b.tip, p) {
		b.graft(p)
	}
}

// openTail takes the tip's subtrees from a patch of a larger tree, if that has them.
func (b *branch) openTail(larger patch) {
	if b.tail.Span.len() == 0 || !larger.contains(b.tip.Tree()) {
		return
	}
	p := newPatch(b.size())
	for _, s := range subtrees(b.size()) {
		hash, _ := larger.hash(s)
		p.add(s, hash)
	}
	b.absorb(p)
}

// graft adds whatever in p hangs from a hash that the branch has, so p need not
// be verified. It reports whether the two have any hash in common.
func (b *branch) graft(p patch) (touches bool) {
	for _, at := range p.topDown() {
		old, theirs := b.tileAt(at), p.tiles[at]
		touches = touches || old != nil && old.touches(theirs)
		if old == nil || old == theirs || !theirs.addsTo(old) {
			continue
		}
		t := old.clone()
		if !t.refine(theirs) {
			continue
		}
		b.noteGrowth(at, old, t)
		if b.isEdge(at) {
			b.edge[at.level] = t
		} else {
			b.dirty[at] = t
		}
	}
	return touches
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
