package source

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

// signedSizes remembers trees between which the log owes proofs: the largest of
// each order of magnitude, and the one before it.
type signedSizes struct {
	mu    sync.Mutex
	trees map[int][2]head.Tree // by the length of the size in bits
	most  head.Tree
}

func (s *signedSizes) note(tree head.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trees == nil {
		s.trees = map[int][2]head.Tree{}
	}
	length := bits.Len64(uint64(tree.N))
	switch pair := s.trees[length]; {
	case tree.N > pair[0].N:
		s.trees[length] = [2]head.Tree{tree, pair[0]}
	case tree.N < pair[0].N && tree.N > pair[1].N:
		s.trees[length] = [2]head.Tree{pair[0], tree}
	}
	if tree.N > s.most.N {
		s.most = tree
	}
}

func (s *signedSizes) newest() head.Tree {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.most
}

// near returns a tree whose proof to a tree of size to passes the root at size, a power of two.
func (s *signedSizes) near(size, to int64) (head.Tree, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for length := bits.Len64(uint64(size)); length > 0; length-- {
		for _, tree := range s.trees[length] {
			if tree.N > 0 && tree.N != size && tree.N < to {
				return tree, true
			}
		}
	}
	return head.Tree{}, false
}

// A rootSearch looks for the root of a tree at a size that is a power of two.
// Other proofs pass through that node. Nothing in them is trusted: a guess counts
// only if the proof from that size leads from it to the signed root.
type rootSearch struct {
	size    int64
	to      head.Tree
	guesses []head.Hash
	ways    []func(context.Context) ([]head.Hash, error) // not yet tried
}

func (s *Source) searchRoot(claim, to head.Tree) *rootSearch {
	size := claim.N
	r := &rootSearch{size: size, to: to, guesses: []head.Hash{claim.Hash}}
	if !isPowerOfTwo(size) {
		return r
	}
	byProof := func(from head.Tree, second int64) {
		r.ways = append(r.ways, func(ctx context.Context) (nodes []head.Hash, err error) {
			err = s.consistency(ctx, from.N, second, func(proof head.Proof) error {
				nodes = nodesOf(from, second, proof)
				return nil
			})
			return nodes, err
		})
	}
	// Most logs give a proof from any size.
	if size > 2 {
		byProof(head.Tree{N: size - 1}, to.N)
	} else if size == 2 && to.N > 3 {
		byProof(head.Tree{N: 3}, to.N)
	}
	// RFC 6962 owes only audit paths, and proofs between sizes that were signed.
	if s.log.API == head.APIRFC6962 {
		r.ways = append(r.ways, func(ctx context.Context) ([]head.Hash, error) {
			_, path, err := s.auditPath(ctx, size, to.N)
			return path, err
		})
	}
	if near, ok := s.signed.near(size, to.N); ok {
		byProof(near, to.N)
	}
	if newest := s.signed.newest(); to.N < newest.N && to.N < 2*size {
		byProof(to, newest.N)
	}
	return r
}

// rootFor returns the root from which proof leads to the larger tree.
func (r *rootSearch) rootFor(ctx context.Context, proof head.Proof) (head.Hash, error) {
	for {
		for _, root := range r.guesses {
			if head.CheckConsistency(head.Tree{N: r.size, Hash: root}, r.to, proof) == nil {
				return root, nil
			}
		}
		if len(r.ways) == 0 {
			return head.Hash{}, errWrongProof
		}
		found, err := r.ways[0](ctx)
		if IsThrottled(err) {
			return head.Hash{}, err
		}
		r.guesses, r.ways = append(r.guesses, found...), r.ways[1:]
	}
}

// nodesOf returns the hashes of a consistency proof, and those on its way up to
// the new root. The root of from is needed only if its size is a power of two.
func nodesOf(from head.Tree, newSize int64, proof head.Proof) []head.Hash {
	if isPowerOfTwo(from.N) {
		proof = slices.Concat(head.Proof{from.Hash}, proof)
	}
	nodes := slices.Clone(proof)
	level := bits.TrailingZeros64(uint64(from.N))
	node, last := (from.N-1)>>level, (newSize-1)>>level
	for hash, rest := proof[0], proof[1:]; last > 0 && len(rest) > 0; node, last = node>>1, last>>1 {
		switch {
		case node&1 == 1:
			hash = tlog.NodeHash(rest[0], hash)
		case node < last:
			hash = tlog.NodeHash(hash, rest[0])
		default:
			continue
		}
		nodes, rest = append(nodes, hash), rest[1:]
	}
	return nodes
}
