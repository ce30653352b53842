package almanac

import (
	"bytes"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/vouched"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// An Excerpt is the part of a page that has the heads of one size.
type Excerpt struct {
	Usual  []byte
	Blocks [][]byte
}

// A Query asks for one head: a verified one, or else the bytes that a client has sent.
type Query struct {
	Raw  []byte
	Head head.Head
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
	above    HashSource
	// peak is the hash of the tree's last peak, and siblings are those of its way up to the page's level.
	peak     head.Hash
	siblings []head.Hash
}

// Read finds a size in an excerpt of a label's page. It returns nil if that has none, or is damaged.
func (c *Contents) Read(label *Label, excerpt Excerpt, origin string, size int64) (e *Entry) {
	for _, data := range excerpt.Blocks {
		b, ok := parseBlock(data, label.Range, excerpt.Usual)
		if !ok || !b.has(size) {
			continue
		}
		if e == nil {
			w, whole := b.readRow(make([]Range, 0, 128)) // on the stack
			if !whole {
				return nil
			}
			if e = entryIn(b.Range, w, c.HashOf, size); e == nil {
				return nil
			}
			e.contents = c
		}
		for _, l := range b.lines {
			if l.size == size && len(e.Checkpoints) < MaxOfOneSize {
				e.Checkpoints = append(e.Checkpoints, l.checkpoint([]byte(origin), e.Tree.Hash))
			}
		}
	}
	return e
}

// entryIn fails unless the size's hashes add up to the page's. above knows the ranges from the page's level on.
func entryIn(page Range, w row, above HashSource, size int64) *Entry {
	e, peak := &Entry{Tree: head.Tree{N: size}, page: page, above: above, siblings: make([]head.Hash, page.Level)}, lastPeak(size)
	if peak.Level < page.Level {
		e.peak = w.hashOf(peak)
	}
	hash := e.peak
	for level := peak.Level; level < page.Level; level++ {
		sibling := Range{Level: level, Index: (size-1)>>level ^ 1}
		e.siblings[level] = w.hashOf(sibling)
		hash = join(hash, sibling, e.siblings[level])
	}
	tree, known := HashSource(e.hashOf).treeAt(size)
	if root, _ := above(page); !known || peak.Level < page.Level && hash != root {
		return nil
	}
	e.Tree = tree
	return e
}

// join gives the hash of a subtree and its sibling together.
func join(hash head.Hash, sibling Range, siblingHash head.Hash) head.Hash {
	if sibling.Index%2 == 0 {
		return tlog.NodeHash(siblingHash, hash)
	}
	return tlog.NodeHash(hash, siblingHash)
}

// hashOf serves only the steps of the entry's own proofs.
func (e *Entry) hashOf(r Range) (head.Hash, bool) {
	switch {
	case r.Level >= len(e.siblings):
		return e.above(r)
	case r.Hi() == e.Tree.N:
		return e.peak, true
	default:
		return e.siblings[r.Level], true
	}
}

// Prove returns the verified proof to a tree of the mirror's branch. It need only check the part above the page.
func (e *Entry) Prove(m *mirror.Mirror, to head.Tree) (head.Proof, bool) {
	if to.N <= e.Tree.N {
		return head.Proof{}, to == e.Tree
	}
	proof := make(head.Proof, 0, 32)
	root, _ := e.above(e.page)
	for r := range steps(e.Tree.N, to.N) {
		hash, known := e.hashOf(r)
		if !known || r.Hi() > to.N {
			if hash, known = m.Subtree(r.Lo(), min(r.Hi(), to.N)); !known {
				return nil, false
			}
		}
		if proof = append(proof, hash); r.Level >= e.page.Level {
			root = join(root, r, hash)
		}
	}
	if e.Tree.N == e.page.Hi() || to.N < e.page.Hi() { // The page is no step of this proof.
		return proof, head.CheckConsistency(e.Tree, to, proof) == nil
	}
	return proof, root == to.Hash
}

// IsOn reports whether the entry is on the mirror's branch.
func (e *Entry) IsOn(m *mirror.Mirror) bool { return e.contents.IsOn(m) }
