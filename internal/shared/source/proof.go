package source

import (
	"context"
	"errors"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

const (
	maxProofBytes = 16 << 10
	maxProofLen   = 64
)

var errWrongProof = errors.New("the proof does not lead to the signed root")

func isPowerOfTwo(n int64) bool { return bits.OnesCount64(uint64(n)) == 1 }

func (s *Source) linkByProof(ctx context.Context, claim, to head.Tree) (l link, err error) {
	ctx, cancel := context.WithTimeout(Question(ctx), callLimit)
	defer cancel()
	err = s.unlessPruned(0, claim.N+1, func() error {
		if l, err = s.linkByConsistency(ctx, claim, to); !isMissing(err) || s.log.API != head.APIRFC6962 {
			return err
		}
		// The log may deny that it signed the claim's size, but it owes the path of every entry.
		var pathErr error
		if l, pathErr = s.linkByAuditPath(ctx, claim.N, to); isMissing(pathErr) {
			return err
		}
		return pathErr
	})
	if err != nil {
		return link{}, err
	}
	s.signed.note(l.from)
	s.signed.note(to)
	return l, nil
}

// linkByConsistency asks for the proof itself. From a power of two that leaves
// out the old root, which has to be found elsewhere if it is not the claimed one.
func (s *Source) linkByConsistency(ctx context.Context, claim, to head.Tree) (l link, err error) {
	search := s.searchRoot(claim, to)
	err = s.consistency(ctx, claim.N, to.N, func(proof head.Proof) (err error) {
		l = link{head.Tree{N: claim.N}, proof}
		var ok bool
		if isPowerOfTwo(claim.N) {
			l.from.Hash, err = search.rootFor(ctx, proof)
		} else if l.from.Hash, ok = head.ImpliedRoot(claim.N, to, proof); !ok {
			err = errWrongProof
		}
		return err
	})
	return l, err
}

// consistency fetches a consistency proof until accept takes it.
func (s *Source) consistency(ctx context.Context, first, second int64, accept func(head.Proof) error) error {
	path, parse := ctProofRoute(first, second)
	switch s.log.API {
	case head.APIRekor:
		path, parse = rekorProofRoute(s.log.Origin, first, second)
	case head.APISigsum:
		path, parse = sigsumProofRoute(first, second)
	}
	return s.server.getHashes(ctx, path, maxProofBytes, func(body []byte) error {
		proof, err := parse(body)
		if err != nil {
			return err
		}
		return accept(proof)
	})
}

type proofParser func(body []byte) (head.Proof, error)

// decodeHashes reads a proof whose hashes are in the encoding that decode reads.
func decodeHashes(encoded []string, decode func(string) ([]byte, error)) (head.Proof, error) {
	if len(encoded) == 0 || len(encoded) > maxProofLen {
		return nil, errors.New("the answer holds no proof")
	}
	proof := make(head.Proof, len(encoded))
	for i, text := range encoded {
		hash, err := decode(text)
		if err != nil || len(hash) != tlog.HashSize {
			return nil, errors.New("the proof holds something that is no hash")
		}
		proof[i] = head.Hash(hash)
	}
	return proof, nil
}
