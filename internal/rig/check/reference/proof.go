package reference

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// Consistent reports whether proof, in base64, shows that from is a prefix of to.
func Consistent(from, to Tree, proof []string) bool {
	if from.Origin != to.Origin || from.Size > to.Size {
		return false
	}
	if from.Size == 0 {
		return len(proof) == 0 && from.Root == sha256.Sum256(nil)
	}
	hashes := make([]Hash, len(proof))
	for i, text := range proof {
		var ok bool
		if hashes[i], ok = parseHash(text); !ok {
			return false
		}
	}
	older, newer, ok := subproof(from.Size, to.Size, &from.Root, hashes)
	return ok && older == from.Root && newer == to.Root
}

// subproof undoes SUBPROOF(m, D[n], b) of RFC 6962, section 2.1.2: it returns
// the roots of the first m and of all n leaves. known is the old root while b
// is true, and nil afterwards.
func subproof(m, n uint64, known *Hash, proof []Hash) (older, newer Hash, ok bool) {
	switch {
	case m == n && known != nil:
		return *known, *known, len(proof) == 0
	case len(proof) == 0:
		return older, newer, false
	case m == n:
		return proof[0], proof[0], len(proof) == 1
	}
	k := uint64(1) << (bits.Len64(n-1) - 1)
	rest, sibling := proof[:len(proof)-1], proof[len(proof)-1]
	if m <= k {
		older, newer, ok = subproof(m, k, known, rest)
		return older, parent(newer, sibling), ok
	}
	older, newer, ok = subproof(m-k, n-k, nil, rest)
	return parent(sibling, older), parent(sibling, newer), ok
}

func parent(left, right Hash) Hash {
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

// Evidence is a claim that a log forked, as auditors serve it.
type Evidence struct {
	Origin string     `json:"origin"`
	Heads  []string   `json:"heads"`
	Size   uint64     `json:"size"`
	Roots  []string   `json:"roots"`
	Proofs [][]string `json:"proofs"`
}

// Verify returns the evidence in data if it proves a fork. Beside an error it
// returns as much as it could read.
func (l Logs) Verify(data []byte) (Evidence, error) {
	var e Evidence
	if err := json.Unmarshal(data, &e); err != nil {
		return e, err
	}
	if len(e.Heads) != 2 || len(e.Roots) != 2 || len(e.Proofs) != 2 || e.Size == 0 {
		return e, errors.New("it needs two heads, two roots, two proofs and a size above 0")
	}
	var roots [2]Hash
	for i, note := range e.Heads {
		head, err := l.Open([]byte(note))
		if err != nil {
			return e, fmt.Errorf("head %d: %w", i, err)
		}
		var ok bool
		if roots[i], ok = parseHash(e.Roots[i]); !ok || !Consistent(Tree{e.Origin, e.Size, roots[i]}, head.Tree, e.Proofs[i]) {
			return e, fmt.Errorf("proof %d does not lead from its root to its head", i)
		}
	}
	if roots[0] == roots[1] {
		return e, errors.New("the two roots are the same")
	}
	return e, nil
}
