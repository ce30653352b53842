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

// Evidence is a checked proof of a fork. Only [New], [Judge] and [Parse] make one.
type Evidence struct {
	heads  [2]head.Head
	size   uint64
	roots  [2]head.Hash
	proofs [2]head.Proof
}

// New checks that proofs[i] leads from roots[i], at the given size, to heads[i],
// and that the roots differ. Where size is a head's own, the proof is empty.
// Only Go's standard library decides whether the signatures hold.
func New(heads [2]head.Head, size int64, roots [2]head.Hash, proofs [2]head.Proof) (Evidence, error) {
	if size < 0 || size > head.MaxTreeSize {
		return Evidence{}, fmt.Errorf("size is %d, but must be from 1 to 2^62-1", size)
	}
	return check(heads, uint64(size), roots, proofs)
}

func check(heads [2]head.Head, size uint64, roots [2]head.Hash, proofs [2]head.Proof) (Evidence, error) {
	switch smaller := min(heads[0].FullSize(), heads[1].FullSize()); {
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
		if err := h.Confirm(); err != nil {
			return Evidence{}, fmt.Errorf("heads[%d]: %w", i, err)
		}
		if err := h.Extends(size, roots[i], proofs[i]); err != nil {
			return Evidence{}, fmt.Errorf("roots[%d] is not shown to be part of heads[%d]: %w", i, i, err)
		}
	}
	return Evidence{heads: heads, size: size, roots: roots, proofs: cloneProofs(proofs)}, nil
}

// Origin returns the name of the log that forked.
func (e Evidence) Origin() string { return e.heads[0].Origin() }

// Heads returns the two conflicting heads.
func (e Evidence) Heads() [2]head.Head { return e.heads }

// IsOutsized reports whether one of the heads is outsized.
func (e Evidence) IsOutsized() bool { return e.heads[0].IsOutsized() || e.heads[1].IsOutsized() }

// Size returns a size at which the two histories differ, capped as by [head.Head.Size].
func (e Evidence) Size() int64 { return int64(min(e.size, head.MaxTreeSize+1)) }

// FullSize returns that size, however large.
func (e Evidence) FullSize() uint64 { return e.size }

// Roots returns each history's root at [Evidence.Size].
func (e Evidence) Roots() [2]head.Hash { return e.roots }

// Proofs returns the proof from each root to its head.
func (e Evidence) Proofs() [2]head.Proof { return cloneProofs(e.proofs) }

// cloneProofs never returns a nil proof, which JSON would spell null.
func cloneProofs(p [2]head.Proof) [2]head.Proof {
	return [2]head.Proof{slices.Clip(append(head.Proof{}, p[0]...)), slices.Clip(append(head.Proof{}, p[1]...))}
}
