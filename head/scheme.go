package head

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	_ "crypto/sha512" // for ctHashes
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
)

// Algorithm numbers of TLS 1.2, which RFC 6962 signatures carry.
const (
	tlsSHA224  = 3
	tlsSHA256  = 4
	tlsSHA384  = 5
	tlsSHA512  = 6
	tlsRSA     = 1
	tlsECDSA   = 3
	tlsEd25519 = 7
)

// ctHashes leaves out MD5 and SHA-1. If a log signed with those, a stranger who found a
// collision could move its signature to a head that it never made.
var ctHashes = map[byte]crypto.Hash{tlsSHA224: crypto.SHA224, tlsSHA256: crypto.SHA256, tlsSHA384: crypto.SHA384, tlsSHA512: crypto.SHA512}

func digest(hash crypto.Hash, message []byte) []byte {
	h := hash.New()
	h.Write(message)
	return h.Sum(nil)
}

const (
	asn1Integer    = 0x02
	asn1Sequence   = 0x30
	asn1LongLength = 0x81 // One byte of length follows.
	minCurveBits   = 256
	minRSABits     = 2048
	maxRSABits     = 8192
)

// scheme is a public key with its signature algorithm.
type scheme interface {
	// verify returns the one spelling that all who hold sig would agree on. Ed25519 has its own hash.
	verify(hash crypto.Hash, message, sig []byte) (canonical []byte, ok bool)
	tlsAlgorithm() byte
}

// parseSPKI allows each key one encoding only, so that equal keys have equal log IDs.
func parseSPKI(der []byte) (scheme, error) {
	public, err := x509.ParsePKIXPublicKey(der)
	if err != nil {
		return nil, whyUnusable(der)
	}
	if again, err := x509.MarshalPKIXPublicKey(public); err != nil || !bytes.Equal(again, der) {
		return nil, errors.New("the public key is not in canonical DER")
	}
	switch public := public.(type) {
	case *ecdsa.PublicKey:
		if public.Params().BitSize < minCurveBits {
			return nil, whyUnusable(der)
		}
		return ecdsaScheme{key: public}, nil
	case *rsa.PublicKey:
		if bits := public.N.BitLen(); bits < minRSABits || bits > maxRSABits {
			return nil, fmt.Errorf("an RSA key must have %d to %d bits, not %d", minRSABits, maxRSABits, bits)
		}
		return rsaScheme{public}, nil
	case ed25519.PublicKey:
		return nil, errors.New("a key of this type must be ECDSA or RSA, not Ed25519")
	}
	return nil, whyUnusable(der)
}

// An ECDSAVerifier is like an [Ed25519Verifier], and stands in for [ecdsa.VerifyASN1].
type ECDSAVerifier func(*ecdsa.PublicKey) func(digest, sig []byte) bool

type ecdsaScheme struct {
	key   *ecdsa.PublicKey
	quick func(digest, sig []byte) bool // may be nil
}

func (e ecdsaScheme) accepts(digest, sig []byte) bool {
	if e.quick != nil {
		return e.quick(digest, sig)
	}
	return ecdsa.VerifyASN1(e.key, digest, sig)
}

// verify accepts s and -s, as real logs sign with either, and keeps the smaller.
func (e ecdsaScheme) verify(hash crypto.Hash, message, sig []byte) ([]byte, bool) {
	if !e.accepts(digest(hash, message), sig) {
		return nil, false
	}
	return e.canonical(sig)
}

// canonical gives the signature with the smaller of s and -s. It flips none that is not strict DER.
// Package asn1 would take longer over this than a relay takes to find the head.
func (e ecdsaScheme) canonical(sig []byte) ([]byte, bool) {
	pair, _ := cutDER(sig)
	r, rest := cutDER(pair)
	digits, _ := cutDER(rest)
	var s, flipped big.Int
	if flipped.Sub(e.key.Params().N, s.SetBytes(digits)).Cmp(&s) >= 0 {
		return sig, true
	}
	return encodePair(r, &flipped), flipped.Sign() > 0 && bytes.Equal(encodePair(r, &s), sig)
}

// cutDER returns the content of an element of under 256 bytes, and what follows. It checks nothing.
func cutDER(b []byte) (content, rest []byte) {
	if len(b) > 2 && b[1] == asn1LongLength {
		b = b[1:]
	}
	if len(b) < 2 || int(b[1]) > len(b)-2 {
		return nil, nil
	}
	return b[2:][:b[1]], b[2:][b[1]:]
}

func appendDER(b []byte, tag byte, content []byte) []byte {
	if b = append(b, tag); len(content) >= 0x80 {
		b = append(b, asn1LongLength)
	}
	return append(append(b, byte(len(content))), content...)
}

func encodePair(r []byte, s *big.Int) []byte {
	digits := s.FillBytes(make([]byte, s.BitLen()/8+1)) // The first bit is the sign.
	pair := appendDER(appendDER(make([]byte, 0, 160), asn1Integer, r), asn1Integer, digits)
	return appendDER(make([]byte, 0, len(pair)+3), asn1Sequence, pair)
}

// ownHash is as strong as the curve. Some signers of notes use it, and others SHA-256 on any curve.
func (e ecdsaScheme) ownHash() crypto.Hash {
	switch e.key.Params().Name {
	case "P-384":
		return crypto.SHA384
	case "P-521":
		return crypto.SHA512
	}
	return crypto.SHA256
}

func (ecdsaScheme) tlsAlgorithm() byte { return tlsECDSA }

type rsaScheme struct{ key *rsa.PublicKey }

func (r rsaScheme) verify(hash crypto.Hash, message, sig []byte) ([]byte, bool) {
	return sig, rsa.VerifyPKCS1v15(r.key, hash, digest(hash, message), sig) == nil
}

func (rsaScheme) tlsAlgorithm() byte { return tlsRSA }
