package directory

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	"keelstone.example/treepollen/internal/machine/tomlfile"
)

const (
	groupContext = "treepollen keepers\n"
	// maxKeepers bounds the signature checks that a stranger's file can cause.
	maxKeepers = 16
	// A share is a member's index and its signature.
	shareSize = 1 + ed25519.SignatureSize
)

// A Group is several keepers, of whom some number must sign. It stands wherever one keeper
// can: its key is a hash of its members, and each of its signatures spells them out.
// So a reader pins 32 bytes and follows hand-overs, whoever keeps the directory.
type Group struct {
	Members []string // public keys, sorted
	Needed  int
}

// IsZero reports whether there is no group, but one keeper.
func (g Group) IsZero() bool { return len(g.Members) == 0 && g.Needed == 0 }

// Has reports whether key is a member's.
func (g Group) Has(key ed25519.PublicKey) bool { return slices.Contains(g.Members, FormatKey(key)) }

// Key is what nodes and clients pin. Nobody has a private key for it.
func (g Group) Key() ed25519.PublicKey { return groupKey(g.roster()) }

func groupKey(roster []byte) ed25519.PublicKey {
	key := sha256.Sum256(append([]byte(groupContext), roster...))
	return key[:]
}

func (g Group) roster() []byte {
	roster := []byte{byte(g.Needed), byte(len(g.Members))}
	for _, member := range g.Members {
		key, _ := ParseKey(member) // validate has passed it.
		roster = append(roster, key...)
	}
	return roster
}

func (g Group) validate() error {
	for i, member := range g.Members {
		if _, err := ParseKey(member); err != nil {
			return fieldError("", 0, "keepers", "%q: %w", member, err)
		}
		if slices.Contains(g.Members[:i], member) {
			return fieldError("", 0, "keepers", "%s is listed twice", member)
		}
		if i == maxKeepers {
			return fieldError("", 0, "keepers", "%d are more than the limit of %d", len(g.Members), maxKeepers)
		}
	}
	if !g.IsZero() && (g.Needed < 1 || g.Needed > len(g.Members)) {
		return fieldError("", 0, "keepers_needed", "want at least 1, and at most the %d listed in keepers, not %d", len(g.Members), g.Needed)
	}
	return nil
}

func (doc *document) group() Group {
	return Group{slices.Sorted(slices.Values(doc.Keepers)), doc.KeepersNeeded}
}

// GroupIn reads the keepers of a source, which need have no nodes yet.
func GroupIn(filename string, source []byte) (Group, error) {
	file := tomlfile.New(filename, source)
	var doc document
	if err := file.Decode(&doc); err != nil {
		return Group{}, err
	}
	if err := doc.group().validate(); err != nil {
		return Group{}, file.Locate(err)
	}
	return doc.group(), nil
}

// memberMessage ties a member's signature to one group.
func memberMessage(group ed25519.PublicKey, message []byte) []byte {
	digest := sha256.Sum256(message)
	return slices.Concat([]byte(groupContext), group, digest[:])
}

// join makes the group's signature from those of its members, by key. It is nil while they are too few.
func (g Group) join(signatures map[string][]byte) []byte {
	joint, count := g.roster(), 0
	for i, member := range g.Members {
		if signature, ok := signatures[member]; ok {
			joint = append(append(joint, byte(i)), signature...)
			if count++; count == g.Needed {
				return joint
			}
		}
	}
	return nil
}

// splitJoint cuts a group's signature after its roster. No such signature is as short as a single keeper's.
func splitJoint(signature []byte) (roster, shares []byte, isJoint bool) {
	if len(signature) <= ed25519.SignatureSize {
		return nil, nil, false
	}
	end := min(len(signature), 2+int(signature[1])*ed25519.PublicKeySize)
	return signature[:end], signature[end:], true
}

// checkSignature verifies the signature of one keeper, or of a group.
func checkSignature(keeper ed25519.PublicKey, message, signature []byte) error {
	roster, shares, isJoint := splitJoint(signature)
	if !isJoint && len(keeper) == ed25519.PublicKeySize && ed25519.Verify(keeper, message, signature) {
		return nil
	}
	if !isJoint || !keeper.Equal(groupKey(roster)) {
		return ErrBadSignature
	}
	if needed := int(roster[0]); needed == 0 || len(shares) != needed*shareSize {
		return fmt.Errorf("%w: it needs the signatures of %d keepers, and has %d", ErrBadSignature, needed, len(shares)/shareSize)
	}
	members := slices.Collect(slices.Chunk(roster[2:], ed25519.PublicKeySize))
	message, last := memberMessage(keeper, message), -1
	for share := range slices.Chunk(shares, shareSize) {
		index := int(share[0])
		if index <= last || index >= len(members) || !ed25519.Verify(members[index], message, share[1:]) {
			return ErrBadSignature
		}
		last = index
	}
	return nil
}

// ClaimedGroup is the key of the group that a file names as its signer, if it names one. It verifies nothing.
func ClaimedGroup(signed []byte) (ed25519.PublicKey, bool) {
	first, _, _ := bytes.Cut(tidy(signed), []byte("\n"))
	signature, _ := base64.StdEncoding.DecodeString(string(bytes.TrimPrefix(first, []byte(signaturePrefix))))
	roster, _, isJoint := splitJoint(signature)
	return groupKey(roster), isJoint
}
