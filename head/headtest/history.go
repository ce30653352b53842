package headtest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"keelstone.example/treepollen/head"
)

// History is the leaf hashes of a small log. It computes roots and proofs
// straight from the definitions in RFC 6962, section 2.1, and shares no code
// with the verifiers that it tests.
type History []head.Hash

// NewHistory returns a history of the given size. Each is a prefix of the larger ones.
func NewHistory(size int64) History { return History{}.Fork(0, size, "main") }

// Fork returns a history of the given size that has h's first shared entries, and then the branch's own.
func (h History) Fork(shared, size int64, branch string) History {
	fork := slices.Clone(h[:shared])
	for i := shared; i < size; i++ {
		fork = append(fork, sha256.Sum256(fmt.Appendf(nil, "\x00%s %d", branch, i)))
	}
	return fork
}

// Tree returns the tree of the first size entries.
func (h History) Tree(size int64) head.Tree { return head.Tree{N: size, Hash: h[:size].root()} }

// Proof returns the consistency proof between two sizes.
func (h History) Proof(from, to int64) head.Proof {
	if from == 0 {
		return head.Proof{}
	}
	return h[:to].subproof(int(from), true)
}

func (h History) root() head.Hash {
	switch len(h) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return h[0]
	}
	k := h.split()
	left, right := h[:k].root(), h[k:].root()
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

// split returns the largest power of two below len(h).
func (h History) split() int {
	k := 1
	for 2*k < len(h) {
		k *= 2
	}
	return k
}

func (h History) subproof(m int, known bool) head.Proof {
	switch k := h.split(); {
	case m == len(h) && known:
		return head.Proof{}
	case m == len(h):
		return head.Proof{h.root()}
	case m <= k:
		return append(h[:k].subproof(m, known), h[k:].root())
	default:
		return append(h[k:].subproof(m-k, false), h[:k].root())
	}
}
