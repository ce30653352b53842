package almanac

import (
	"math/bits"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// An edge has the hashes that the contents lack for proofs to one tree. They are the same for every head.
type edge struct {
	to head.Tree
	// begins is the smaller of the two sizes. Right has, for each level, the one sibling to the right that can reach beyond it.
	begins int64
	right  []head.Hash
}

// Aim makes proofs to a tree of the mirror's branch quick, in place of those to the last but one.
func (c *Contents) Aim(m *mirror.Mirror, to head.Tree) {
	if c.aimedAt(to) == nil {
		c.aimed[c.aims.Add(1)%2].Store(c.edgeTo(m, to))
	}
}

func (c *Contents) aimedAt(to head.Tree) *edge {
	for i := range c.aimed {
		if e := c.aimed[i].Load(); e != nil && e.to == to {
			return e
		}
	}
	return nil
}

// edgeTo returns nil unless the contents and the edge add up to the tree.
func (c *Contents) edgeTo(m *mirror.Mirror, to head.Tree) *edge {
	if e := c.aimedAt(to); e != nil {
		return e
	}
	if to.N == 0 {
		return nil
	}
	e, whole := &edge{to, min(c.End.N, to.N), make([]head.Hash, bits.Len64(uint64(to.N-1)))}, true
	hashOf := func(r Range) head.Hash {
		hash, known := c.HashOf(r)
		if !known {
			hash, known = m.Subtree(r.Lo(), min(r.Hi(), to.N))
		}
		whole = whole && known
		return hash
	}
	h := getHasher()
	defer hashers.Put(h)
	peak := lastPeak(e.begins)
	hash := hashOf(peak)
	for level := peak.Level; level < len(e.right) && whole; level++ {
		sibling := Range{Level: level, Index: (e.begins-1)>>level ^ 1}
		if sibling.Index%2 == 0 {
			e.right[level], hash = hash, h.join(hash, hashOf(sibling), e.begins, level)
		} else if sibling.Lo() < to.N {
			e.right[level] = hashOf(sibling)
			hash = h.join(hash, e.right[level], e.begins, level)
		}
	}
	if !whole || hash != to.Hash {
		return nil
	}
	return e
}
