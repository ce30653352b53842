package source

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

const (
	maxProofBytes = 16 << 10
	// maxEntryBytes allows for the certificate chain that comes with an audit path.
	maxEntryBytes = 1 << 20
	maxProofLen   = 64
)

var errWrongProof = errors.New("the proof does not lead to the signed root")

func (s *Source) linkByProof(ctx context.Context, claim, to head.Tree) (head.Tree, head.Proof, error) {
	if bits.OnesCount64(uint64(claim.N)) == 1 {
		return s.linkPowerOfTwo(ctx, claim, to)
	}
	from := head.Tree{N: claim.N}
	proof, err := s.consistency(ctx, from.N, to.N, func(proof head.Proof) (ok bool) {
		from.Hash, ok = head.ImpliedRoot(from.N, to, proof)
		return ok
	})
	return from, proof, err
}

// linkPowerOfTwo handles the sizes whose proof leaves out the old root. When
// that root is not the claimed one, it has to be found elsewhere.
func (s *Source) linkPowerOfTwo(ctx context.Context, claim, to head.Tree) (from head.Tree, proof head.Proof, err error) {
	roots, searched := []head.Hash{claim.Hash}, false
	var searchErr error
	anyFits := func(proof head.Proof) bool {
		for _, root := range roots {
			if from = (head.Tree{N: claim.N, Hash: root}); head.CheckConsistency(from, to, proof) == nil {
				return true
			}
		}
		return false
	}
	proof, err = s.consistency(ctx, claim.N, to.N, func(proof head.Proof) bool {
		if !anyFits(proof) && !searched {
			var nearby []head.Hash
			nearby, searchErr = s.pathPast(ctx, claim.N, to)
			roots, searched = append(roots, nearby...), true
		}
		return anyFits(proof)
	})
	if err != nil {
		return head.Tree{}, nil, errors.Join(err, searchErr)
	}
	return from, proof, nil
}

// pathPast returns the path from the leaf at index size up to the root. For a
// power of two, one of its hashes is the root at that size. The proof from
// size+1 is such a path, and every log serves it; only at the two ends, where
// it is too short, is the optional get-entry-and-proof needed.
func (s *Source) pathPast(ctx context.Context, size int64, to head.Tree) (path []head.Hash, err error) {
	if size > 1 && size+1 < to.N {
		path, err = s.consistency(ctx, size+1, to.N, func(proof head.Proof) bool {
			_, ok := head.ImpliedRoot(size+1, to, proof)
			return ok
		})
		if err == nil {
			return path, nil
		}
	}
	query := fmt.Sprintf("ct/v1/get-entry-and-proof?leaf_index=%d&tree_size=%d", size, to.N)
	err = s.server.get(ctx, query, maxEntryBytes, func(body []byte) (err error) {
		path, err = parseHashes(body, "audit_path")
		return err
	})
	return path, err
}

// consistency fetches a consistency proof that fits.
func (s *Source) consistency(ctx context.Context, first, second int64, fits func(head.Proof) bool) (proof head.Proof, err error) {
	query := fmt.Sprintf("ct/v1/get-sth-consistency?first=%d&second=%d", first, second)
	err = s.server.get(ctx, query, maxProofBytes, func(body []byte) (err error) {
		if proof, err = parseHashes(body, "consistency"); err == nil && !fits(proof) {
			return errWrongProof
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return proof, nil
}

// parseHashes reads one field of a JSON object as a list of base64 hashes.
func parseHashes(body []byte, field string) ([]head.Hash, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(body, &fields); err != nil {
		return nil, errors.New("the answer is not a JSON object")
	}
	var encoded [][]byte
	if err := json.Unmarshal(fields[field], &encoded); err != nil || len(encoded) > maxProofLen {
		return nil, fmt.Errorf("the answer has no usable %q", field)
	}
	hashes := make([]head.Hash, len(encoded))
	for i, hash := range encoded {
		if len(hash) != tlog.HashSize {
			return nil, fmt.Errorf("a hash in %q has %d bytes", field, len(hash))
		}
		hashes[i] = head.Hash(hash)
	}
	return hashes, nil
}
