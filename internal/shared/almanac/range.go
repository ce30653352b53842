// Package almanac has the heads that the network has proven consistent, in a form that lets a relay answer for them alone.
//
// A log's tree is cut into complete subtrees. Each has a [Label] with its hash, and most have a page: the heads
// whose sizes end in that subtree, with the hashes between them. Late heads go into supplements, which are further pages
// of the same subtree. The labels, left to right, are the log's
// [Contents], which one auditor signs. So a head's proof is its page's hashes, then the labels', and then a
// few from the mirror, which needs to know only the tree at which the contents end.
//
// Package editor makes pages at the auditors, and package library keeps and reads them at the relays.
package almanac

import (
	"iter"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

const maxLevel = 61

// A Range is a complete subtree of 2^Level entries. It has the sizes above Lo, up to Hi.
type Range struct {
	_     struct{} `cbor:",toarray"`
	Level int
	Index int64
}

// Lo is the number of entries before r.
func (r Range) Lo() int64 { return r.Index << r.Level }

// Hi is the largest size in r.
func (r Range) Hi() int64 { return (r.Index + 1) << r.Level }

// Halves needs a level above 0.
func (r Range) Halves() (left, right Range) {
	return Range{Level: r.Level - 1, Index: 2 * r.Index}, Range{Level: r.Level - 1, Index: 2*r.Index + 1}
}

func (r Range) isValid() bool {
	return r.Level >= 0 && r.Level <= maxLevel && r.Index >= 0 && r.Index < head.MaxTreeSize>>r.Level
}

// Peaks yields the largest ranges that make up a tree, from right to left.
func Peaks(size int64) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for rest := size; rest > 0 && yield(lastPeak(rest)); {
			rest &= rest - 1
		}
	}
}

func lastPeak(size int64) Range {
	level := bits.TrailingZeros64(uint64(size))
	return Range{Level: level, Index: (size - 1) >> level}
}

// steps yields the subtrees of a consistency proof, for 0 < from < to. The last may reach beyond to.
func steps(from, to int64) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		at := lastPeak(from)
		if at.Index > 0 && !yield(at) {
			return
		}
		for ; (to-1)>>at.Level > 0; at.Level, at.Index = at.Level+1, at.Index>>1 {
			if sibling := (Range{Level: at.Level, Index: at.Index ^ 1}); sibling.Lo() < to && !yield(sibling) {
				return
			}
		}
	}
}

// A HashSource gives the hashes of the ranges that it knows.
type HashSource func(Range) (head.Hash, bool)

// treeAt needs a size above 0.
func (hashOf HashSource) treeAt(size int64) (tree head.Tree, ok bool) {
	for peak := range Peaks(size) {
		hash, known := hashOf(peak)
		if !known {
			return head.Tree{}, false
		}
		if tree.N > 0 {
			hash = tlog.NodeHash(hash, tree.Hash)
		}
		tree = head.Tree{N: size, Hash: hash}
	}
	return tree, true
}

// Hashes is a part of one tree.
type Hashes map[Range]head.Hash

// Of is a HashSource that also joins halves, and keeps the result.
func (hashes Hashes) Of(r Range) (head.Hash, bool) {
	hash, known := hashes[r]
	if known || r.Level == 0 {
		return hash, known
	}
	left, right := r.Halves()
	if first, ok := hashes.Of(left); ok {
		if second, ok := hashes.Of(right); ok {
			hashes[r] = tlog.NodeHash(first, second)
			return hashes[r], true
		}
	}
	return hash, false
}

// AddProof keeps the hashes of a verified proof from a tree that is not empty.
func (hashes Hashes) AddProof(from head.Tree, to int64, proof head.Proof) {
	if peak := lastPeak(from.N); peak.Index == 0 {
		hashes[peak] = from.Hash
	}
	for r := range steps(from.N, to) {
		if len(proof) == 0 {
			return
		}
		if r.Hi() <= to {
			hashes[r] = proof[0]
		}
		proof = proof[1:]
	}
}
