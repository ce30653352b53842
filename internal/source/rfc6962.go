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
			var found []head.Hash
			found, searchErr = s.findRoot(ctx, claim.N, to)
			roots, searched = append(roots, found...), true
		}
		return anyFits(proof)
	})
	if err != nil {
		return head.Tree{}, nil, errors.Join(err, searchErr)
	}
	return from, proof, nil
}

// findRoot returns hashes among which is the root at size, a power of two.
func (s *Source) findRoot(ctx context.Context, size int64, to head.Tree) (roots []head.Hash, err error) {
	if size <= 2 {
		// The root is a sibling on the path of the next leaf. Not every log has this call.
		query := fmt.Sprintf("ct/v1/get-entry-and-proof?leaf_index=%d&tree_size=%d", size, to.N)
		err = s.server.get(ctx, query, maxEntryBytes, func(body []byte) (err error) {
			roots, err = parseHashes(body, "audit_path")
			return err
		})
		return roots, err
	}
	// The proof from size-1 begins with the last two leaves before size, and goes
	// on with their left siblings up to that root.
	_, proof, err := s.linkByProof(ctx, head.Tree{N: size - 1}, to)
	if err != nil {
		return nil, err
	}
	root := tlog.NodeHash(proof[0], proof[1])
	for _, left := range proof[2:bits.Len64(uint64(size))] {
		root = tlog.NodeHash(left, root)
	}
	return []head.Hash{root}, nil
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
