package mirror

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/source"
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
func proofSpans(from, to int64) (spans []span) {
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

// tail is the ragged right end of a tree, of which a proof gives only one hash.
// Tiles know the entries before it. It is empty if they know them all.
type tail struct {
	Span span
	Hash head.Hash
}

// subtreeHash computes the hash of s from tiles, or reports that they lack it.
func subtreeHash(s span, end tail, tileAt func(place) *tile) (head.Hash, bool) {
	switch {
	case s.len() == 0:
		return head.EmptyRoot(), true
	case s == end.Span:
		return end.Hash, true
	case s.perfect():
		at, n := s.locate()
		return tileAt(at).get(n)
	}
	left, right := s.split()
	leftHash, ok := subtreeHash(left, end, tileAt)
	if !ok {
		return head.Hash{}, false
	}
	rightHash, ok := subtreeHash(right, end, tileAt)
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
func linkPatch(l Link) patch {
	if l.From.N == 0 || l.From.N == l.To.Size() {
		return rootPatch(l.To.Tree())
	}
	spans, hashes := proofSpans(l.From.N, l.To.Size()), l.Proof
	if spans[0].Lo == 0 {
		hashes = append(head.Proof{l.From.Hash}, hashes...)
	}
	p := newPatch(l.To.Size())
	for i, s := range spans {
		p.add(s, hashes[i])
	}
	return p
}

// tilesPatch holds tiles that a log served for a tree of size entries. Most
// of the upper ones are still as in edge, and need no hashing.
func tilesPatch(size int64, tiles source.Tiles, edge [levels]*tile) patch {
	p := newPatch(size)
	for at, data := range tiles {
		t := edge[at.L]
		if !t.hasSlots(data) {
			t = newTile(at.W)
			for slot := range at.W {
				t.set(node(tileWidth+slot), head.Hash(data[slot*tlog.HashSize:]))
			}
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
	for complete := true; complete; at, n = at.parent(), node(tileWidth+at.index%tileWidth) {
		if p.tiles[at] == nil {
			p.tiles[at] = new(tile)
		}
		p.tiles[at].set(n, hash)
		hash, complete = p.tiles[at].get(rootNode)
	}
}

// contains reports whether p alone shows that tree is a prefix of its own.
func (p patch) contains(tree head.Tree) bool {
	root, ok := subtreeHash(span{0, tree.N}, p.tail, func(at place) *tile { return p.tiles[at] })
	return ok && root == tree.Hash
}

// topDown lists the places of p with parents before their children.
func (p patch) topDown() []place {
	return slices.SortedFunc(maps.Keys(p.tiles), func(a, b place) int {
		return cmp.Or(cmp.Compare(b.level, a.level), cmp.Compare(a.index, b.index))
	})
}
