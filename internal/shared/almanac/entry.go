package almanac

import (
	"bytes"
	"math/bits"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/vouched"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// An Excerpt is the part of a page that has the heads of one size.
type Excerpt struct {
	Usual  []byte
	Blocks [][]byte
	// index is nil if the excerpt has come from another node.
	index *Index
	room  *Room
}

// In returns the excerpt with a Room for what is read from it.
func (e Excerpt) In(room *Room) Excerpt {
	e.room = room
	return e
}

// A Query asks for one head: a verified one, or else the bytes that a client has sent.
type Query struct {
	Raw  []byte
	Head head.Head
	Room *Room // may be nil
	// Entry is set if a page has the head. Then so are Head, and Page, which names that page.
	Entry *Entry
	Page  Digest
	// ofSize is what the pages that were read have of the head's size.
	ofSize *Entry
}

// Add notes what one more page has of the head's size. The entry may be nil.
func (q *Query) Add(e *Entry, page Digest) {
	if e != nil {
		e.digest, e.next, q.ofSize = page, q.ofSize, e
	}
}

// Match sets Entry if one that was added has the head. Raw needs the very same signature. A verified head needs only
// the same signers, so that a tag in its signature's bytes never leaves the relay.
func (q *Query) Match(logs *head.Logs) bool {
	if q.Entry != nil {
		return true
	}
	for e := q.ofSize; e != nil; e = e.next { // The first that was added has the last word.
		if slices.ContainsFunc(e.Checkpoints, func(bound []byte) bool { return q.is(logs, bound) }) {
			q.Entry, q.Page = e, e.digest
		}
	}
	return q.Entry != nil
}

// Refutes reports whether a page that was read has another root at a tree's size.
func (q *Query) Refutes(tree head.Tree) bool {
	return q.ofSize != nil && q.ofSize.Tree.N == tree.N && q.ofSize.Tree != tree
}

func (q *Query) is(logs *head.Logs, bound []byte) (same bool) {
	if q.Head.IsZero() {
		q.Head, same = logs.Reopen(q.Raw, vouched.For(bound))
		return same
	}
	if bytes.Equal(q.Head.Bytes(), bound) {
		return true
	}
	twin, ok := logs.Reopen(bound, vouched.For(bound))
	return ok && receipt.SubjectOf(twin) == receipt.SubjectOf(q.Head)
}

// BoundCopy returns the page's copy of the verified head h, or else h. It checks other signature bytes
// before it gives them: a relay that sent up a damaged one would be taken for a forger.
func (q *Query) BoundCopy(logs *head.Logs, h head.Head) head.Head {
	if q.Entry == nil || slices.ContainsFunc(q.Entry.Checkpoints, func(bound []byte) bool { return bytes.Equal(bound, h.Bytes()) }) {
		return h
	}
	for _, bound := range q.Entry.Checkpoints {
		if twin, err := logs.Open(bound); err == nil && receipt.SubjectOf(twin) == receipt.SubjectOf(h) {
			return twin
		}
	}
	return h
}

// Rival returns what a page has of the verified head's size, if that has another root. Otherwise it is nil.
func (q *Query) Rival() *Entry {
	if q.Head.IsZero() || !q.Refutes(q.Head.Tree()) {
		return nil
	}
	return q.ofSize
}

// An Entry is what a page has of one size.
type Entry struct {
	Tree        head.Tree
	Checkpoints [][]byte

	digest   Digest
	next     *Entry
	contents *Contents
	page     Range
	path     path
	room     *Room
	// first spares Checkpoints an allocation.
	first [1][]byte
}

// Read finds a size in an excerpt of a label's page. It returns nil if that has none, or is damaged.
func (c *Contents) Read(label *Label, excerpt Excerpt, origin string, size int64) (e *Entry) {
	for _, data := range excerpt.Blocks {
		b, ok := parseBlock(data, label.Range, excerpt.Usual)
		if !ok || !b.has(size) {
			continue
		}
		if e == nil {
			e = &Entry{contents: c, page: label.Range, room: excerpt.room}
			e.Checkpoints, e.path.hashes = e.first[:0], e.room.take(1+bits.Len64(uint64(c.End.N))-min(lastPeak(size).Level, b.Level))
			b.readPath(&e.path, size, label.Hash)
			if !excerpt.index.knows(label, &e.path) && e.path.climb(b.Level) != label.Hash {
				return nil
			}
			c.Prepare()
			e.path.hashes = c.spine.appendSiblings(e.path.hashes, label.Range)
			e.Tree = e.path.tree()
		}
		for _, l := range b.lines {
			if l.size == size && len(e.Checkpoints) < MaxOfOneSize {
				e.Checkpoints = append(e.Checkpoints, l.checkpoint(origin, e.Tree.Hash))
			}
		}
	}
	return e
}

// Prove returns the verified proof to a tree of the mirror's branch. It computes no hash if the contents are aimed at that tree.
func (e *Entry) Prove(m *mirror.Mirror, to head.Tree) (head.Proof, bool) {
	if to.N <= e.Tree.N {
		return head.Proof{}, to == e.Tree
	}
	edge := e.contents.edgeTo(m, to)
	if edge == nil {
		return nil, false
	}
	proof := head.Proof(e.room.take(1 + len(edge.right) - e.path.level))
	for r := range steps(e.Tree.N, to.N) {
		switch {
		case r.Hi() > edge.begins:
			proof = append(proof, edge.right[r.Level])
		case r.Hi() == e.Tree.N:
			proof = append(proof, e.path.climb(r.Level))
		default:
			proof = append(proof, e.path.siblingAt(r.Level))
		}
	}
	// Nothing ties the edge to the hashes within a page.
	return proof, to.N >= e.page.Hi() || head.CheckConsistency(e.Tree, to, proof) == nil
}

// IsOn reports whether the entry is on the mirror's branch.
func (e *Entry) IsOn(m *mirror.Mirror) bool { return e.contents.IsOn(m) }
