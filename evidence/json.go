package evidence

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/strictjson"
)

// MaxSize bounds the evidence that nodes take, as [Evidence.MarshalJSON] writes it: with
// at most two bytes for one. Any long head fits beside any other that is not long.
const MaxSize = 2 * (head.MaxLongSize + head.MaxRawSize)

// maxFileSize allows for two long heads, in JSON that spells a byte with six.
const maxFileSize = 16 * head.MaxLongSize

// formatVersion is what a document without a "version" field has.
const formatVersion = 1

type document struct {
	Version int        `json:"version,omitempty"`
	Origin  string     `json:"origin"`
	Heads   []string   `json:"heads"`
	Size    uint64     `json:"size"`
	Roots   [][]byte   `json:"roots"`
	Proofs  [][][]byte `json:"proofs"`
}

// MarshalJSON returns the portable form that [Parse] reads.
func (e Evidence) MarshalJSON() ([]byte, error) {
	if e.size == 0 {
		return nil, errors.New("the zero Evidence proves nothing")
	}
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(document{
		Origin: e.Origin(),
		Heads:  []string{string(e.heads[0].Bytes()), string(e.heads[1].Bytes())},
		Size:   e.size,
		Roots:  fromHashes(e.roots[:]),
		Proofs: [][][]byte{fromHashes(e.proofs[0]), fromHashes(e.proofs[1])},
	})
	return bytes.TrimSpace(out.Bytes()), err
}

// Parse reads one evidence object and checks all of it: both signatures and both
// proofs. Its heads may be outsized. If a head is refused, the error wraps its [*head.Refusal].
func Parse(logs *head.Logs, data []byte) (Evidence, error) {
	doc, err := decode(data)
	if err != nil {
		return Evidence{}, err
	}
	roots, err := toHashes(doc.Roots)
	if err != nil {
		return Evidence{}, fmt.Errorf("roots: %w", err)
	}
	var heads [2]head.Head
	var proofs [2]head.Proof
	for i := range heads {
		if heads[i], err = logs.WithOutsized().Open([]byte(doc.Heads[i])); err != nil {
			return Evidence{}, fmt.Errorf("heads[%d]: %w", i, err)
		}
		if proofs[i], err = toHashes(doc.Proofs[i]); err != nil {
			return Evidence{}, fmt.Errorf("proofs[%d]: %w", i, err)
		}
	}
	if doc.Origin != heads[0].Origin() {
		return Evidence{}, fmt.Errorf("origin is %.80q, but heads[0] is of %q", doc.Origin, heads[0].Origin())
	}
	return check(heads, doc.Size, [2]head.Hash(roots), proofs)
}

func decode(data []byte) (document, error) {
	if len(data) > maxFileSize {
		return document{}, fmt.Errorf("evidence may have at most %d bytes", maxFileSize)
	}
	var doc document
	var size *uint64
	switch err := strictjson.Members(bytes.TrimPrefix(data, []byte("\ufeff")), map[string]any{
		"version": &doc.Version, "origin": &doc.Origin, "heads": &doc.Heads, "size": &size, "roots": &doc.Roots, "proofs": &doc.Proofs,
	}); {
	case doc.Version != 0 && doc.Version != formatVersion:
		return document{}, fmt.Errorf("the evidence has version %d, but this program reads version %d", doc.Version, formatVersion)
	case err != nil:
		return document{}, fmt.Errorf("not the JSON of one evidence object: %w", err)
	case len(doc.Heads) != 2 || len(doc.Roots) != 2 || len(doc.Proofs) != 2:
		return document{}, errors.New(`want one evidence object, with two each of "heads", "roots" and "proofs"`)
	case size == nil:
		return document{}, errors.New(`"size" is missing or null; want the size at which the roots differ`)
	case doc.Origin == "":
		return document{}, errors.New(`"origin" is missing, null or empty`)
	}
	doc.Size = *size
	return doc, nil
}

func fromHashes(hashes []head.Hash) [][]byte {
	out := make([][]byte, len(hashes))
	for i := range hashes {
		out[i] = hashes[i][:]
	}
	return out
}

func toHashes(list [][]byte) ([]head.Hash, error) {
	hashes := make([]head.Hash, len(list))
	for i, b := range list {
		if len(b) != len(head.Hash{}) {
			return nil, fmt.Errorf("hash %d has %d bytes, not %d", i, len(b), len(head.Hash{}))
		}
		hashes[i] = head.Hash(b)
	}
	return hashes, nil
}
