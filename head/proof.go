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
	switch {
	case from.N < 0 || from.N > to.N || to.N > MaxTreeSize:
		return fmt.Errorf("no proof leads from size %d to size %d", from.N, to.N)
	case from.N == 0 && from.Hash != EmptyRoot():
		return errors.New("a tree of size 0 must have the root of the empty tree")
	case (from.N == 0 || from.N == to.N) && len(p) > 0:
		return fmt.Errorf("the proof from size %d to size %d must be empty", from.N, to.N)
	case from.N == to.N && from.Hash != to.Hash:
		return fmt.Errorf("the two roots at size %d differ", to.N)
	case from.N == 0 || from.N == to.N:
		return nil
	case tlog.CheckTree(p, to.N, to.Hash, from.N, from.Hash) != nil:
		return fmt.Errorf("the proof does not lead from the root at size %d to the root at size %d", from.N, to.N)
	}
	return nil
}

// ImpliedRoot returns the root that the tree to had at the given size, as
// authenticated by p. It fails if p is not such a proof, and for a size below
// to.N that is a power of two, whose root a proof leaves out.
func ImpliedRoot(size int64, to Tree, p Proof) (Hash, bool) {
	root := to.Hash
	if size == 0 {
		root = EmptyRoot()
	} else if size != to.N {
		if size < 0 || bits.OnesCount64(uint64(size)) == 1 || len(p) == 0 {
			return Hash{}, false
		}
		root = foldLeftSiblings(size, to.N, p)
	}
	if CheckConsistency(Tree{N: size, Hash: root}, to, p) != nil {
		return Hash{}, false
	}
	return root, true
}

// foldLeftSiblings climbs from the old tree's last complete subtree, which
// starts the proof, and hashes in the nodes to its left.
func foldLeftSiblings(oldSize, newSize int64, p Proof) Hash {
	level := bits.TrailingZeros64(uint64(oldSize))
	node, last := (oldSize-1)>>level, (newSize-1)>>level
	root, rest := p[0], p[1:]
	for ; node > 0 && len(rest) > 0; node, last = node>>1, last>>1 {
		if node&1 == 1 {
			root = tlog.NodeHash(rest[0], root)
		}
		if node&1 == 1 || node < last {
			rest = rest[1:]
		}
	}
	return root
}
