package head

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// EmptyRoot returns the root of the tree of size 0.
func EmptyRoot() Hash { return sha256.Sum256(nil) }

// CheckConsistency returns nil if p proves that from is a prefix of to. An error
// says nothing about the log: a damaged proof between honest trees gives one too.
func CheckConsistency(from, to Tree, p Proof) error {
	if from.N < 0 || from.N > to.N || to.N > MaxTreeSize {
		return fmt.Errorf("no proof leads from size %d to size %d", from.N, to.N)
	}
	return fullTree{uint64(to.N), to.Hash}.extends(fullTree{uint64(from.N), from.Hash}, p)
}

// ImpliedRoot returns the root that the tree to had at the given size, as
// authenticated by p. It fails if p is not such a proof, and for a size below
// to.N that is a power of two, whose root a proof leaves out.
func ImpliedRoot(size int64, to Tree, p Proof) (Hash, bool) {
	if size < 0 || size > to.N || to.N > MaxTreeSize {
		return Hash{}, false
	}
	return fullTree{uint64(to.N), to.Hash}.rootAt(uint64(size), p)
}

// Extends is [CheckConsistency] from a size and root to h, which may be outsized.
func (h Head) Extends(size uint64, root Hash, p Proof) error {
	return h.fields().tree.extends(fullTree{size, root}, p)
}

// RootAt is [ImpliedRoot] for h, which may be outsized.
func (h Head) RootAt(size uint64, p Proof) (Hash, bool) { return h.fields().tree.rootAt(size, p) }

// fullTree is a tree of any size that a log can sign. Package tlog never returns on the largest.
type fullTree struct {
	size uint64
	root Hash
}

func (t fullTree) extends(from fullTree, p Proof) error {
	switch {
	case from.size > t.size:
		return fmt.Errorf("no proof leads from size %d to size %d", from.size, t.size)
	case from.size == 0 && from.root != EmptyRoot():
		return errors.New("a tree of size 0 must have the root of the empty tree")
	case (from.size == 0 || from.size == t.size) && len(p) > 0:
		return fmt.Errorf("the proof from size %d to size %d must be empty", from.size, t.size)
	case from.size == t.size && from.root != t.root:
		return fmt.Errorf("the two roots at size %d differ", t.size)
	case from.size == 0 || from.size == t.size:
		return nil
	}
	if root, ok := t.climb(from, p); !ok || root != from.root {
		return fmt.Errorf("the proof does not lead from the root at size %d to the root at size %d", from.size, t.size)
	}
	return nil
}

func (t fullTree) rootAt(size uint64, p Proof) (Hash, bool) {
	root, ok := t.root, size == t.size && len(p) == 0
	if size == 0 {
		root = EmptyRoot()
		ok = t.extends(fullTree{0, root}, p) == nil
	} else if size < t.size && bits.OnesCount64(size) > 1 {
		root, ok = t.climb(fullTree{size: size}, p)
	}
	if !ok {
		return Hash{}, false
	}
	return root, true
}

// climb hashes upward from a smaller tree's last complete subtree. It returns that tree's root
// by p, and whether p ends at t's. A proof leaves the subtree out where it is all of from.
func (t fullTree) climb(from fullTree, p Proof) (Hash, bool) {
	level := bits.TrailingZeros64(from.size)
	node, last := (from.size-1)>>level, (t.size-1)>>level
	oldRoot := from.root
	if node > 0 {
		if len(p) == 0 {
			return Hash{}, false
		}
		oldRoot, p = p[0], p[1:]
	}
	newRoot := oldRoot
	for ; last > 0; node, last = node>>1, last>>1 {
		switch {
		case node == last && node&1 == 0: // no sibling at this level
		case len(p) == 0:
			return Hash{}, false
		case node&1 == 1:
			oldRoot, newRoot, p = tlog.NodeHash(p[0], oldRoot), tlog.NodeHash(p[0], newRoot), p[1:]
		default:
			newRoot, p = tlog.NodeHash(newRoot, p[0]), p[1:]
		}
	}
	return oldRoot, len(p) == 0 && newRoot == t.root
}
