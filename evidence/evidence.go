// Package evidence proves that a log has signed two histories.
//
// Evidence is two valid heads of one log, a size that both trees have reached,
// and for each head a consistency proof from its root at that size. The two
// roots differ, so no single history contains both trees. Anyone can check this
// offline with the log's key alone.
//
// A proof that fails is never evidence: anyone can damage a proof. Only two
// proofs that succeed, with different roots, are.
package evidence

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/treepollen/head"
)

// Evidence is a checked proof of a fork. Only [New] and [Parse] make one.
type Evidence struct {
	heads  [2]head.Head
	size   int64
	roots  [2]head.Hash
	proofs [2]head.Proof
}

// New checks that proofs[i] leads from roots[i], at the given size, to heads[i],
// and that the roots differ. Where size is a head's own, the proof is empty.
func New(heads [2]head.Head, size int64, roots [2]head.Hash, proofs [2]head.Proof) (Evidence, error) {
	switch smaller := min(heads[0].Size(), heads[1].Size()); {
	case heads[0].IsZero() || heads[1].IsZero():
		return Evidence{}, errors.New("evidence needs two heads")
	case heads[0].Origin() != heads[1].Origin():
		return Evidence{}, fmt.Errorf("the heads are of different logs, %q and %q", heads[0].Origin(), heads[1].Origin())
	case size < 1 || size > smaller:
		return Evidence{}, fmt.Errorf("size is %d, but must be from 1 to %d, the smaller head's size", size, smaller)
	case roots[0] == roots[1]:
		return Evidence{}, fmt.Errorf("the two roots at size %d are the same", size)
	}
	for i, h := range heads {
		if err := head.CheckConsistency(head.Tree{N: size, Hash: roots[i]}, h.Tree(), proofs[i]); err != nil {
			return Evidence{}, fmt.Errorf("roots[%d] is not shown to be part of heads[%d]: %w", i, i, err)
		}
	}
	return Evidence{heads: heads, size: size, roots: roots, proofs: cloneProofs(proofs)}, nil
}

// Origin returns the name of the log that forked.
func (e Evidence) Origin() string { return e.heads[0].Origin() }

// Heads returns the two conflicting heads.
func (e Evidence) Heads() [2]head.Head { return e.heads }

// Size returns a size at which the two histories differ.
func (e Evidence) Size() int64 { return e.size }

// Roots returns each history's root at [Evidence.Size].
func (e Evidence) Roots() [2]head.Hash { return e.roots }

// Proofs returns the proof from each root to its head.
func (e Evidence) Proofs() [2]head.Proof { return cloneProofs(e.proofs) }

// cloneProofs never returns a nil proof, which JSON would spell null.
func cloneProofs(p [2]head.Proof) [2]head.Proof {
	return [2]head.Proof{slices.Clip(append(head.Proof{}, p[0]...)), slices.Clip(append(head.Proof{}, p[1]...))}
}
