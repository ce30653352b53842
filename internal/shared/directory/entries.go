package directory

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"
)

// ErrUnsignedEntry marks a new node's entry that has no signature.
var ErrUnsignedEntry = errors.New("has no signature")

// An EntrySignature shows that the holder of a node's key wrote its entry. It is for the keepers, and enters no edition.
type EntrySignature struct {
	ByKey    string `json:"signature,omitempty"     toml:"signature,omitempty"`
	ByOldKey string `json:"old_signature,omitempty" toml:"old_signature,omitempty"`
}

func (n Node) entryMessage() []byte {
	return fmt.Appendf(nil, "treepollen entry\n%s\n%s\n%s\n%s\n%s\n%s\n%s\n%s\n%t\n",
		n.Name, n.Role, FormatKey(n.Key), FormatKey(n.OldKey), n.Addr, n.URL, n.Operator, n.Zone, n.Leaving)
}

// SignEntry signs with the node's key, and with its old one if the entry has that.
func (n Node) SignEntry(key, old ed25519.PrivateKey) EntrySignature {
	signature := EntrySignature{ByKey: base64.StdEncoding.EncodeToString(ed25519.Sign(key, n.entryMessage()))}
	if n.OldKey != nil {
		signature.ByOldKey = base64.StdEncoding.EncodeToString(ed25519.Sign(old, n.entryMessage()))
	}
	return signature
}

// SignedSource is the node's signed [[node]] table, ready to append to any source.
func (n Node) SignedSource(key, old ed25519.PrivateKey) ([]byte, error) {
	table, err := toml.Marshal(map[string][]entry{"node": {n.entry(n.SignEntry(key, old))}})
	return append([]byte("\n"), table...), err
}

// SetEntrySignature notes the signature of a node's entry.
func (s *Spec) SetEntrySignature(name string, signature EntrySignature) {
	if s.EntrySignatures == nil {
		s.EntrySignatures = map[string]EntrySignature{}
	}
	s.EntrySignatures[name] = signature
}

// CheckApplicants verifies each entry that brings a key which the last edition did not list.
// The others are the keepers' to edit. With takeUnsigned, only a wrong signature is an error.
func (s Spec) CheckApplicants(listed []Node, takeUnsigned bool) error {
	known := make(map[string]bool, len(listed))
	for _, node := range listed {
		known[string(node.Key)], known[string(node.OldKey)] = true, true
	}
	for i, node := range s.Nodes {
		if known[string(node.Key)] && (node.OldKey == nil || known[string(node.OldKey)]) {
			continue
		}
		signed := s.EntrySignatures[node.Name]
		for k, key := range node.Keys() {
			field, text := []string{"key", "old_key"}[k], []string{signed.ByKey, signed.ByOldKey}[k]
			signature, err := base64.StdEncoding.DecodeString(text)
			switch {
			case text == "" && !takeUnsigned:
				return fieldError("node", i, "", "the new entry of %s %w by its %s: ask its operator for the one that keygen or rekey wrote", node.Name, ErrUnsignedEntry, field)
			case text != "" && (err != nil || !ed25519.Verify(key, node.entryMessage(), signature)):
				return fieldError("node", i, "", "the entry of %s was changed after its %s signed it: ask its operator to send it again, or delete the signature if the change is yours", node.Name, field)
			}
		}
	}
	return nil
}

// ListedBefore gives the nodes of the last edition, as far as a source that was handed over or copied tells them.
func ListedBefore(source []byte, spec Spec) []Node {
	if noted := stepNotesIn(source, spec.Salt).Nodes; len(noted) > 0 || spec.Placement.isZero() {
		return noted
	}
	return spec.Nodes
}
