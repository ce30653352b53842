package head

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
)

// Cosigner signs heads as a witness (c2sp.org/tlog-cosignature).
type Cosigner struct {
	name  string
	id    keyID
	key   ed25519.PrivateKey
	mldsa func() (public []byte, private *mldsa44.PrivateKey)
}

// NewCosigner returns the cosigner whose verifier key is CosignerKey(name, key.Public()).
func NewCosigner(name string, key ed25519.PrivateKey) *Cosigner {
	derive := func() ([]byte, *mldsa44.PrivateKey) {
		// Whoever breaks Ed25519 learns a hash of the seed, and not the seed.
		seed := sha256.Sum256(append([]byte("treepollen cosigner ML-DSA-44\n"), key.Seed()...))
		public, private := mldsa44.NewKeyFromSeed(&seed)
		return public.Bytes(), private
	}
	return &Cosigner{name: name, id: noteKeyID(name, typeCosignature, key[ed25519.SeedSize:]), key: key, mldsa: sync.OnceValues(derive)}
}

// MLDSAKey returns the verifier key of the lines that [Cosigner.WithMLDSA] adds.
func (c *Cosigner) MLDSAKey() string {
	public, _ := c.mldsa()
	return spellKey(c.name, noteKeyID(c.name, typeMLDSA, public), typeMLDSA, public)
}

// CosignerKey returns the verifier key of a cosigner.
func CosignerKey(name string, public ed25519.PublicKey) string {
	return spellKey(name, noteKeyID(name, typeCosignature, public), typeCosignature, public)
}

// Cosign returns a signature line, with its newline, to append to h.Bytes().
func (c *Cosigner) Cosign(h Head, now time.Time) []byte {
	seconds := uint64(max(now.Unix(), 1)) // Zero would mean no time, which tlog-witness forbids.
	sig := binary.BigEndian.AppendUint64(nil, seconds)
	sig = append(sig, ed25519.Sign(c.key, cosignedMessage(h.Text(), seconds))...)
	return appendSignatureLine(nil, c.name, c.id, sig)
}

// WithMLDSA returns line, which is from [Cosigner.Cosign] for h, and a line that makes the same
// statement with ML-DSA-44. That algorithm cannot sign a name or an origin of over 255 bytes.
func (c *Cosigner) WithMLDSA(h Head, line []byte) []byte {
	_, encoded, _ := cutSignatureLine(line)
	_, first, _ := decodeSignature(encoded)
	if len(first) < timestampLen || max(len(c.name), len(h.Origin())) > maxMLDSAName {
		return line
	}
	public, private := c.mldsa()
	sig := slices.Concat(first[:timestampLen], make([]byte, mldsa44.SignatureSize))
	message := subtreeMessage(c.name, binary.BigEndian.Uint64(sig), h.Origin(), h.fields().tree)
	_ = mldsa44.SignTo(private, message, nil, false, sig[timestampLen:]) // Only a context or randomness can fail.
	return appendSignatureLine(slices.Clip(line), c.name, noteKeyID(c.name, typeMLDSA, public), sig)
}

func cosignedMessage(text []byte, seconds uint64) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", seconds, text)
}

// Quorum is a set of cosigners, of which some number must vouch for a head.
type Quorum struct {
	keys map[string]*key // by name
	need int
}

// NewQuorum returns the quorum of any need of the cosigners with these verifier keys.
func NewQuorum(vkeys []string, need int) (*Quorum, error) {
	if need < 1 || need > len(vkeys) {
		return nil, fmt.Errorf("a quorum of %d is not possible with %d cosigners", need, len(vkeys))
	}
	q := &Quorum{keys: make(map[string]*key, len(vkeys)), need: need}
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
	tried, valid := make(map[*key]bool), 0
	for rest := withUnixNewlines(note); len(rest) > 0 && valid < q.need; {
		var line []byte
		line, rest = cutLine(rest)
		if k, sig := q.member(line); k != nil && !tried[k] {
			tried[k] = true
			if k.cosigned(h, sig) {
				valid++
			}
		}
	}
	return valid >= q.need
}

// member returns the key that a signature line names, or nil.
func (q *Quorum) member(line []byte) (*key, []byte) {
	name, encoded, ok := cutSignatureLine(line)
	k := q.keys[string(name)]
	// Base64 decoding would skip line breaks, and callers copy the line into notes.
	if !ok || k == nil || bytes.ContainsAny(encoded, "\r\n") {
		return nil, nil
	}
	id, sig, ok := decodeSignature(encoded)
	if !ok || id != k.id || len(sig) != timestampLen+ed25519.SignatureSize {
		return nil, nil
	}
	return k, sig
}

func (k *key) cosigned(h Head, sig []byte) bool {
	_, ok := k.verifyCosignature(checkpoint{text: h.Text()}, sig)
	return ok && binary.BigEndian.Uint64(sig) <= math.MaxInt64
}

func (k *key) verifyCosignature(c checkpoint, sig []byte) (message []byte, ok bool) {
	if len(sig) < timestampLen {
		return nil, false
	}
	if seconds := binary.BigEndian.Uint64(sig); k.kind == typeMLDSA {
		message = subtreeMessage(k.name, seconds, string(c.origin), c.tree)
	} else {
		message = cosignedMessage(c.text, seconds)
	}
	_, ok = k.scheme.verify(crypto.SHA256, message, sig[timestampLen:])
	return message, ok
}
