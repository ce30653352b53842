package head

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha512"
	"crypto/x509"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A log can add a point of small order to R. Lax verifiers accept the result and
// the standard library does not, so such a head would make worthless evidence.
func TestEd25519FollowsTheStandardLibrary(t *testing.T) {
	secret, nonce, message := scalar.NewFromUint64(7), scalar.NewFromUint64(11), []byte("head")
	public, _ := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret).MarshalBinary()
	key, err := newEd25519(public)
	if err != nil {
		t.Fatal(err)
	}
	for i, torsion := range curve.EIGHT_TORSION {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce)
		r, _ := point.Add(point, torsion).MarshalBinary()
		digest := sha512.Sum512(slices.Concat(r, public, message))
		challenge, _ := scalar.NewFromBytesModOrderWide(digest[:])
		s, _ := scalar.New().Add(nonce, scalar.New().Mul(challenge, secret)).MarshalBinary()
		sig := slices.Concat(r, s)
		if _, got := key.verify(message, sig); got != ed25519.Verify(public, message, sig) || got != (i == 0) {
			t.Errorf("torsion point %d: accepted = %v", i, got)
		}
		weak, _ := torsion.MarshalBinary()
		if _, err := newEd25519(weak); err == nil {
			t.Errorf("torsion point %d passed as a key, though anyone can sign for it", i)
		}
	}
}

func TestP224KeysAreRefused(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P224(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	der, _ := x509.MarshalPKIXPublicKey(key.Public())
	if _, err := parseSPKI(der); err == nil || !strings.Contains(err.Error(), "P-256") {
		t.Errorf("got %v", err)
	}
}
