package head

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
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
	return c.cosignText(h.Text(), uint64(max(now.Unix(), 1))) // Zero would mean no time.
}

// ForItsLog returns line, which is from [Cosigner.Cosign] for h, as a cosignature of the text that the log signed.
// Only an irregular head's canonical text differs from that.
func (c *Cosigner) ForItsLog(h Head, line []byte) []byte {
	seconds, isTimed := secondsOf(line)
	if signed := h.signedText(); isTimed && !bytes.Equal(signed, h.Text()) {
		return c.cosignText(signed, seconds)
	}
	return line
}

func secondsOf(line []byte) (seconds uint64, ok bool) {
	_, encoded, _ := cutSignatureLine(line)
	_, sig, _ := decodeSignature(encoded)
	if len(sig) < timestampLen {
		return 0, false
	}
	return binary.BigEndian.Uint64(sig), true
}

func (c *Cosigner) cosignText(text []byte, seconds uint64) []byte {
	sig := binary.BigEndian.AppendUint64(nil, seconds)
	sig = append(sig, ed25519.Sign(c.key, cosignedMessage(text, seconds))...)
	return appendSignatureLine(nil, c.name, c.id, sig)
}

// WithMLDSA returns line, which is from [Cosigner.Cosign] for h, and a line that makes the same
// statement with ML-DSA-44. That algorithm cannot sign a name or an origin of over 255 bytes.
func (c *Cosigner) WithMLDSA(h Head, line []byte) []byte {
	seconds, isTimed := secondsOf(line)
	if !isTimed || max(len(c.name), len(h.Origin())) > maxMLDSAName {
		return line
	}
	public, private := c.mldsa()
	sig := slices.Concat(binary.BigEndian.AppendUint64(nil, seconds), make([]byte, mldsa44.SignatureSize))
	message := subtreeMessage(c.name, seconds, h.Origin(), h.fields().tree)
	_ = mldsa44.SignTo(private, message, nil, false, sig[timestampLen:]) // Only a context or randomness can fail.
	return appendSignatureLine(slices.Clip(line), c.name, noteKeyID(c.name, typeMLDSA, public), sig)
}

func cosignedMessage(text []byte, seconds uint64) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", seconds, text)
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
