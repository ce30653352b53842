package almanac

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/mirror"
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
	// Entry is set if a page that counts has the head with the same signature. Then so is Head.
	Entry *Entry
}

// An Entry is what the almanac has of one size.
type Entry struct {
	Tree        head.Tree
	Checkpoints [][]byte

	contents *Contents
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
			if e = c.entryIn(b, label.Hash, size); e == nil {
				return nil
			}
		}
		for _, l := range b.lines {
			if l.size == size && len(e.Checkpoints) < maxOfOneSize {
				e.Checkpoints = append(e.Checkpoints, l.checkpoint([]byte(origin), e.Tree.Hash))
			}
		}
	}
	return e
}

func (c *Contents) entryIn(b block, root head.Hash, size int64) *Entry {
	e, peak := &Entry{Tree: head.Tree{N: size}, contents: c, siblings: make([]head.Hash, b.Level)}, lastPeak(size)
	sound := b.unfold(root, func(r Range, hash head.Hash) {
		if r.Level < b.Level && r.Index^1 == (size-1)>>r.Level {
			e.siblings[r.Level] = hash
		} else if r == peak {
			e.peak = hash
		}
	})
	tree, known := HashSource(e.hashOf).treeAt(size)
	if e.Tree = tree; !sound || !known {
		return nil
	}
	return e
}

// hashOf serves only the steps of the entry's own proofs.
func (e *Entry) hashOf(r Range) (head.Hash, bool) {
	switch {
	case r.Level >= len(e.siblings):
		return e.contents.HashOf(r)
	case r.Hi() == e.Tree.N:
		return e.peak, true
	default:
		return e.siblings[r.Level], true
	}
}

// Prove returns the verified proof to a tree of the mirror's branch.
func (e *Entry) Prove(m *mirror.Mirror, to head.Tree) (head.Proof, bool) {
	if to.N <= e.Tree.N {
		return head.Proof{}, to == e.Tree
	}
	proof := make(head.Proof, 0, 32)
	for r := range steps(e.Tree.N, to.N) {
		hash, known := e.hashOf(r)
		if !known || r.Hi() > to.N {
			if hash, known = m.Subtree(r.Lo(), min(r.Hi(), to.N)); !known {
				return nil, false
			}
		}
		proof = append(proof, hash)
	}
	return proof, head.CheckConsistency(e.Tree, to, proof) == nil
}

// IsOn reports whether the entry is on the mirror's branch.
func (e *Entry) IsOn(m *mirror.Mirror) bool { return e.contents.IsOn(m) }
