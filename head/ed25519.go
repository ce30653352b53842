package head

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// An Ed25519Verifier prepares a key for many checks. The function that it returns
// must accept exactly what crypto/ed25519 accepts. It may return nil for a key
// that it cannot use.
type Ed25519Verifier func(ed25519.PublicKey) func(message, sig []byte) bool

type ed25519Scheme struct {
	public ed25519.PublicKey
	quick  func(message, sig []byte) bool // if not nil, it stands in for crypto/ed25519
}

func newEd25519(public []byte) (*ed25519Scheme, error) {
	if len(public) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("an Ed25519 key has %d bytes, not %d", ed25519.PublicKeySize, len(public))
	}
	if hasSmallOrder(public) {
		return nil, errors.New("not a usable Ed25519 key: anyone can sign for it")
	}
	return &ed25519Scheme{public: bytes.Clone(public)}, nil
}

// hasSmallOrder knows the eight such points by their y, in any encoding.
func hasSmallOrder(public []byte) bool {
	prime, _ := new(big.Int).SetString("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed", 16)
	order8, _ := new(big.Int).SetString("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16)
	digits := slices.Clone(public)
	slices.Reverse(digits)
	digits[0] &= 0x7f // the sign of x
	y := new(big.Int).SetBytes(digits)
	y.Mod(y, prime)
	return slices.ContainsFunc([]*big.Int{big.NewInt(0), big.NewInt(1), order8}, func(known *big.Int) bool {
		return y.Cmp(known) == 0 || new(big.Int).Add(y, known).Cmp(prime) == 0
	})
}

func (e *ed25519Scheme) verify(_ crypto.Hash, message, sig []byte) ([]byte, bool) {
	if e.quick != nil {
		return sig, e.quick(message, sig)
	}
	return sig, ed25519.Verify(e.public, message, sig)
}

func (*ed25519Scheme) tlsAlgorithm() byte { return tlsEd25519 }
