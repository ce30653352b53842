package mirror

import (
	"maps"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/source"
)

// span is the entries from Lo up to, but not including, Hi.
type span struct{ Lo, Hi int64 }

func (s span) len() int64 { return s.Hi - s.Lo }

// perfect reports whether s, which is a subtree, will stay one as the tree grows.
func (s span) perfect() bool { return bits.OnesCount64(uint64(s.len())) == 1 }

// split divides a subtree as RFC 6962 does.
func (s span) split() (left, right span) {
	middle := s.Lo + 1<<(bits.Len64(uint64(s.len()-1))-1)
	return span{s.Lo, middle}, span{middle, s.Hi}
}

func (s span) locate() (place, node) {
	height := bits.TrailingZeros64(uint64(s.len()))
	return locate(height, s.Lo>>height)
}

// proofSpans lists the subtrees of a consistency proof, for 0 < from < to. The
// first ends at from. If it is the whole old tree, the proof leaves it out.
func proofSpans(from, to int64) []span {
	// This is inlined, so the spans stay on the stack of a caller that does not keep them.
	return fillSpans(make([]span, 0, 64), from, to)
}

func fillSpans(spans []span, from, to int64) []span {
	rest := span{0, to}
	for rest.Hi != from {
		near, far := rest.split()
		if from > near.Hi {
			near, far = far, near
		}
		rest, spans = near, append(spans, far)
	}
	spans = append(spans, rest)
	slices.Reverse(spans)
	return spans
}

// makeProof collects the consistency proof between two sizes, for 0 <= from <= to.
func makeProof(from, to int64, hashOf func(span) (head.Hash, bool)) (head.Proof, bool) {
	if from == 0 || from == to {
		return head.Proof{}, true
	}
	spans := proofSpans(from, to)
	if spans[0].Lo == 0 {
		spans = spans[1:]
	}
	var proof head.Proof
	for i, s := range spans {
		hash, ok := hashOf(s)
		if !ok {
			return nil, false
		}
		if i == 0 { // If any is missing, it is nearly always the first.
			proof = make(head.Proof, len(spans))
		}
		proof[i] = hash
	}
	return proof, true
}

// tail is the ragged right end of a tree, of which a proof gives only one hash.
// Tiles know the entries before it. It is empty if they know them all.
type tail struct {
	Span span
	Hash head.Hash
}

// subtreeHash computes the hash of s from the nodes of tiles, or reports that they lack it.
// It starts on the right, where the subtrees are smallest and the likeliest to be missing.
func subtreeHash(s span, end tail, get func(place, node) (head.Hash, bool)) (head.Hash, bool) {
	switch {
	case s.len() == 0:
		return head.EmptyRoot(), true
	case s == end.Span:
		return end.Hash, true
	case s.perfect():
		return get(s.locate())
	}
	left, right := s.split()
	rightHash, ok := subtreeHash(right, end, get)
	if !ok {
		return head.Hash{}, false
	}
	leftHash, ok := get(left.locate())
	if !ok {
		return head.Hash{}, false
	}
	return tlog.NodeHash(leftHash, rightHash), true
}

// patch is a part of one tree, on its way into a branch.
type patch struct {
	tiles map[place]*tile
	tail  tail
}

func newPatch(size int64) patch {
	return patch{tiles: map[place]*tile{}, tail: tail{Span: span{size, size}}}
}

// rootPatch holds nothing but the root of tree.
func rootPatch(tree head.Tree) patch {
	p := newPatch(tree.N)
	if tree.N > 0 {
		p.add(span{0, tree.N}, tree.Hash)
	}
	return p
}

// linkPatch holds the hashes of a link that has passed Check.
func linkPatch(l Link) patch { return Bridge{From: l.From, To: l.To.Tree(), Proof: l.Proof}.patch() }

// tilesPatch holds tiles that a log served for a tree of size entries. Most
// of the upper ones are still as in edge, and need no hashing.
func tilesPatch(size int64, tiles source.Tiles, edge [levels]*tile) patch {
	p := newPatch(size)
	for at, data := range tiles {
		t := edge[at.L]
		if !t.hasSlots(data) {
			t = slotsTile(data)
		}
		p.tiles[place{at.L, at.N}] = t
	}
	return p
}

func (p *patch) add(s span, hash head.Hash) {
	if !s.perfect() {
		p.tail = tail{s, hash}
		return
	}
	at, n := s.locate()
	for complete := true; complete; at, n = at.parent(), at.slot() {
		t := p.tiles[at]
		if t == nil {
			t = newTile(tileHeight)
			p.tiles[at] = t
		}
		t.set(n, hash)
		hash, complete = t.get(rootNode)
	}
}

// contains reports whether p alone shows that tree is a prefix of its own.
func (p patch) contains(tree head.Tree) bool {
	root, ok := p.hash(span{0, tree.N})
	return ok && root == tree.Hash
}

func (p patch) hash(s span) (head.Hash, bool) {
	return subtreeHash(s, p.tail, func(at place, n node) (head.Hash, bool) { return p.tiles[at].get(n) })
}

// topDown lists the places of p with parents before their children.
func (p patch) topDown() []place {
	return slices.SortedFunc(maps.Keys(p.tiles), place.compare)
}
