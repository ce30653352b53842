package source

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"net/url"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

// maxEntryBytes allows for the certificate chain that comes with an entry.
const maxEntryBytes = 1 << 20

// ctAnswer has the members that are used of all of RFC 6962's answers.
type ctAnswer struct {
	Consistency []string `json:"consistency"`
	AuditPath   []string `json:"audit_path"`
	Leaf        []byte   `json:"leaf_input"`
	Entries     []struct {
		Leaf []byte `json:"leaf_input"`
	} `json:"entries"`
}

func parseJSON[T any](body []byte) (answer T, err error) {
	if json.Unmarshal(body, &answer) != nil {
		return answer, errors.New("the answer is not the expected JSON")
	}
	return answer, nil
}

func ctProofRoute(first, second int64) (string, proofParser) {
	return fmt.Sprintf("ct/v1/get-sth-consistency?first=%d&second=%d", first, second), func(body []byte) (head.Proof, error) {
		a, err := parseJSON[ctAnswer](body)
		if err != nil {
			return nil, err
		}
		return decodeHashes(a.Consistency, base64.StdEncoding.DecodeString)
	}
}

// auditPath returns the hash of an entry and its path in a tree, both unverified.
func (s *Source) auditPath(ctx context.Context, index, size int64) (leaf head.Hash, path []head.Hash, err error) {
	ask := func(query string, take func(ctAnswer) error) error {
		return s.server.getHashes(ctx, "ct/v1/"+query, maxEntryBytes, func(body []byte) error {
			a, err := parseJSON[ctAnswer](body)
			if err != nil {
				return err
			}
			return take(a)
		})
	}
	takePath := func(a ctAnswer) (err error) {
		path, err = decodeHashes(a.AuditPath, base64.StdEncoding.DecodeString)
		return err
	}
	err = ask(fmt.Sprintf("get-entry-and-proof?leaf_index=%d&tree_size=%d", index, size), func(a ctAnswer) error {
		leaf = tlog.RecordHash(a.Leaf)
		return takePath(a)
	})
	if !isMissing(err) {
		return leaf, path, err
	}
	// Many logs lack that call, which is meant for debugging.
	err = ask(fmt.Sprintf("get-entries?start=%d&end=%d", index, index), func(a ctAnswer) error {
		if len(a.Entries) == 0 {
			return errors.New("the answer holds no entry")
		}
		leaf = tlog.RecordHash(a.Entries[0].Leaf)
		return nil
	})
	if err == nil {
		err = ask(fmt.Sprintf("get-proof-by-hash?hash=%s&tree_size=%d", url.QueryEscape(leaf.String()), size), takePath)
	}
	return leaf, path, err
}

// linkByAuditPath makes the proof from size out of the path of the next entry.
// That path first climbs through new entries, then meets the old tree's last
// complete subtree, and from there on it is the consistency proof.
func (s *Source) linkByAuditPath(ctx context.Context, size int64, to head.Tree) (link, error) {
	added, path, err := s.auditPath(ctx, size, to.N)
	if err != nil {
		return link{}, err
	}
	climb := min(bits.TrailingZeros64(uint64(size)), bits.Len64(uint64(to.N-size-1)))
	if len(path) <= climb {
		return link{}, errWrongProof
	}
	for _, right := range path[:climb] {
		added = tlog.NodeHash(added, right)
	}
	l := link{head.Tree{N: size, Hash: path[climb]}, slices.Concat(head.Proof{added}, path[climb+1:])}
	if !isPowerOfTwo(size) {
		l.proof = slices.Insert(l.proof, 0, path[climb])
		l.from.Hash, _ = head.ImpliedRoot(size, to, l.proof)
	}
	if head.CheckConsistency(l.from, to, l.proof) != nil {
		return link{}, errWrongProof
	}
	return l, nil
}
