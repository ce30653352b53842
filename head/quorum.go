package head

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
)

// Quorum is a set of cosigners, and a rule for which of them must vouch for a head.
type Quorum struct {
	keys map[string]*key // by name
	// nameless keys count under any name, since a cosignature does not cover that.
	nameless []*key
	rule     *rule
}

// A rule asks for one key's cosignature, or else for so many of its members.
type rule struct {
	key     *key
	members []*rule
	need    int
}

func (r *rule) isMetBy(cosigned map[*key]bool) bool {
	if r.key != nil {
		return cosigned[r.key]
	}
	met := 0
	for _, member := range r.members {
		if member.isMetBy(cosigned) {
			met++
		}
	}
	return met >= r.need
}

func (r *rule) keys() (keys []*key) {
	if r.key != nil {
		return []*key{r.key}
	}
	for _, member := range r.members {
		keys = append(keys, member.keys()...)
	}
	return keys
}

// NewQuorum returns the quorum of any need of the cosigners with these verifier keys.
func NewQuorum(vkeys []string, need int) (*Quorum, error) {
	if need < 1 || need > len(vkeys) {
		return nil, fmt.Errorf("a quorum of %d is not possible with %d cosigners", need, len(vkeys))
	}
	q := &Quorum{keys: make(map[string]*key, len(vkeys)), rule: &rule{need: need}}
	// One key under two names would count twice, since a cosignature does not cover the name.
	publicKeys := make(map[string]bool, len(vkeys))
	for i, vkey := range vkeys {
		k, err := parseVerifierKey(vkey)
		switch {
		case err != nil:
			return nil, fmt.Errorf("cosigner %d: %w", i+1, err)
		case k.kind == typeMLDSA:
			return nil, fmt.Errorf("cosigner %s: relays carry no ML-DSA-44 cosignatures; give its Ed25519 key, of type 0x04", k.name)
		case k.kind != typeCosignature:
			return nil, fmt.Errorf("cosigner %s: want a key of type 0x04, not 0x%02x", k.name, k.kind)
		case q.keys[k.name] != nil || publicKeys[k.material]:
			return nil, fmt.Errorf("cosigner %s: its name or key is listed twice", k.name)
		}
		q.keys[k.name], publicKeys[k.material] = k, true
		q.rule.members = append(q.rule.members, &rule{key: k})
	}
	return q, nil
}

// Verify returns the name of the member whose cosignature of h the line is.
func (q *Quorum) Verify(h Head, line []byte) (name string, ok bool) {
	k, sig := q.member(bytes.TrimSuffix(line, []byte("\n")))
	if k == nil || !k.cosigned(h, sig) {
		return "", false
	}
	return k.name, true
}

// Met reports whether enough members have cosigned h in the lines of note.
// Only a member's first line counts, which bounds the work.
func (q *Quorum) Met(h Head, note []byte) bool {
	cosigned := make(map[*key]bool)
	for rest := withUnixNewlines(note); len(rest) > 0; {
		var line []byte
		line, rest = cutLine(rest)
		k, sig := q.member(line)
		if _, tried := cosigned[k]; k == nil || tried {
			continue
		}
		if cosigned[k] = k.cosigned(h, sig); cosigned[k] && q.rule.isMetBy(cosigned) {
			return true
		}
	}
	return false
}

// CanBeMetBy reports whether the quorum is met once all these cosigners, by name, have cosigned.
func (q *Quorum) CanBeMetBy(cosigners map[string]ed25519.PublicKey) bool {
	cosigned := make(map[*key]bool)
	for name, public := range cosigners {
		for _, k := range append([]*key{q.keys[name]}, q.nameless...) {
			if k != nil && k.material == string(public) {
				cosigned[k] = true
			}
		}
	}
	return q.rule.isMetBy(cosigned)
}

// member returns the key that a signature line names, or nil.
func (q *Quorum) member(line []byte) (*key, []byte) {
	name, encoded, ok := cutSignatureLine(line)
	// Base64 decoding would skip line breaks, and callers copy the line into notes.
	if !ok || bytes.ContainsAny(encoded, "\r\n") {
		return nil, nil
	}
	id, sig, ok := decodeSignature(encoded)
	if !ok || len(sig) != timestampLen+ed25519.SignatureSize {
		return nil, nil
	}
	if k := q.keys[string(name)]; k != nil && k.id == id {
		return k, sig
	}
	for _, k := range q.nameless {
		if noteKeyID(string(name), k.kind, []byte(k.material)) == id {
			return k, sig
		}
	}
	return nil, nil
}

func (k *key) cosigned(h Head, sig []byte) bool {
	_, ok := k.verifyCosignature(checkpoint{text: h.Text()}, sig)
	if !ok && h.IsIrregular() { // A witness answers the log with a cosignature of its own text.
		_, ok = k.verifyCosignature(checkpoint{text: h.signedText()}, sig)
	}
	return ok && binary.BigEndian.Uint64(sig) <= math.MaxInt64
}
