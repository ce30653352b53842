package head

import (
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
)

// A bareKey is a SubjectPublicKeyInfo in DER. Unlike a verifier key, it does not say how its log signs.
type bareKey []byte

// parseBareKey reads PEM or base64. It gives nil for a text that is neither.
func parseBareKey(text string) (bareKey, error) {
	// Base64 may contain '+', so only decoding tells it from a verifier key.
	der, err := base64.StdEncoding.DecodeString(text)
	switch block, _ := pem.Decode([]byte(text)); {
	case block == nil && (err != nil || len(der) == 0 || der[0] != asn1Sequence):
		return nil, nil
	case block == nil:
	case block.Type == "PUBLIC KEY" || block.Type == "RSA PUBLIC KEY":
		der = block.Bytes
	default:
		return nil, fmt.Errorf("a PEM key must be a PUBLIC KEY, not %.40q", block.Type)
	}
	if pkcs1, err := x509.ParsePKCS1PublicKey(der); err == nil {
		return x509.MarshalPKIXPublicKey(pkcs1)
	}
	return der, nil
}

// VerifierKey spells a public key, in PEM or base64 DER, as the verifier key of a log that signs its checkpoints under name.
func VerifierKey(name, public string) (string, error) {
	bare, err := parseBareKey(public)
	if err != nil {
		return "", err
	}
	if bare == nil {
		return "", errors.New("want a DER public key in base64 or PEM")
	}
	k, err := bare.forNotes(name)
	if err != nil {
		return "", err
	}
	return spellKey(name, k.id, k.kind, []byte(k.material)), nil
}

func (b bareKey) forNotes(name string) (*key, error) {
	if material, ok := b.mldsa(); ok {
		return newKey(name, typeMLDSA, material)
	}
	public, _ := x509.ParsePKIXPublicKey(b) // newKey says what is wrong.
	switch public := public.(type) {
	case ed25519.PublicKey:
		return newKey(name, typeEd25519, public)
	case *rsa.PublicKey:
		return newKey(name, typeNamed, append([]byte(rsaTypeName), b...))
	}
	return newKey(name, typeECDSA, b)
}

// forLog returns each way in which the log may sign with the key. A signature line's key ID tells
// them apart. No signature serves for two, since a CT message starts with a zero byte and no origin does.
func (b bareKey) forLog(log *Log) (usual, other *key, err error) {
	// Rekor v1's origins are "host - tree ID", which no CT log's can be.
	host, _, isShard := strings.Cut(log.Origin, " - ")
	notes, err := b.forNotes(host)
	switch {
	case err != nil:
		return nil, nil, err
	case notes.kind == typeMLDSA:
		return notes, nil, nil
	case isShard || log.API == APIRekor:
		rekor, sum := *notes, sha256.Sum256(b) // It has this ID for every algorithm.
		rekor.id = keyID(sum[:])
		return notes, &rekor, nil
	case notes.kind == typeEd25519:
		return notes, nil, nil
	}
	ct, err := newKey(log.Origin, typeRFC6962, b)
	return ct, notes, err
}
