package evidence

import (
	"math/bits"

	"keelstone.example/treepollen/head"
)

// Parting bounds the index of the first entry that differs: it is from first to last, both included.
// The range is as narrow as the proofs allow. A head of exactly [Evidence.Size] shows only its root, and narrows nothing.
func (e Evidence) Parting() (first, last uint64) {
	if len(e.proofs[0]) == 0 || len(e.proofs[1]) == 0 || bits.OnesCount64(e.size) == 1 {
		return 0, e.size - 1
	}
	a, b := e.subtrees(0), e.subtrees(1)
	for level := bits.Len64(e.size) - 1; ; level-- { // The roots differ, so some subtree does.
		width := e.size & (1 << level)
		if a[level] != b[level] {
			return first, first + width - 1
		}
		first += width
	}
}

// subtrees picks, from one side's checked proof, the complete subtrees that make up its root, by height.
func (e Evidence) subtrees(side int) (found [64]head.Hash) {
	level, proof := bits.TrailingZeros64(e.size), e.proofs[side]
	found[level], proof = proof[0], proof[1:]
	for ; len(proof) > 0; level++ {
		node, last := (e.size-1)>>level, (e.heads[side].FullSize()-1)>>level
		if node&1 == 1 {
			found[level] = proof[0]
		}
		if node&1 == 1 || node != last {
			proof = proof[1:]
		}
	}
	return found
}
