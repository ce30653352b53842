package head

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"keelstone.example/treepollen/head/internal/comb"
)

// maxTables bounds the keys of a set of logs that get a table of 36 KiB. Tables
// are made at once: if use made them, the time of a check would tell of earlier ones.
const maxTables = 64

var standardRule = &ed25519.Options{Verify: ed25519.VerifyOptionsStdLib}

// ed25519Scheme accepts exactly what crypto/ed25519 accepts: evidence must convince everyone.
type ed25519Scheme struct {
	public []byte
	// The point is negated and not its factor, which would give another result
	// for a key with a component of small order.
	negated *edwards25519.Point
	// multiples, if not nil, is a table for negated that saves about half of a check.
	multiples *comb.Table
}

func newEd25519(public []byte) (*ed25519Scheme, error) {
	if len(public) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("an Ed25519 key has %d bytes, not %d", ed25519.PublicKeySize, len(public))
	}
	point, err := new(edwards25519.Point).SetBytes(public)
	if err != nil || new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil, errors.New("not a usable Ed25519 key")
	}
	return &ed25519Scheme{public: bytes.Clone(public), negated: point.Negate(point)}, nil
}

func (e *ed25519Scheme) makeTable() { e.multiples = comb.New(e.negated) }

func (e *ed25519Scheme) verify(message, sig []byte) ([]byte, bool) {
	if e.multiples == nil {
		return sig, ed25519.VerifyWithOptions(e.public, message, sig, standardRule)
	}
	sign, ok := e.begin(message, sig)
	return sig, ok && sign.Holds()
}

// begin checks that [s]B - [k]A is encoded as R (RFC 8032, section 5.1.7), but for one sign. It needs the table.
func (e *ed25519Scheme) begin(message, sig []byte) (comb.Sign, bool) {
	var k, s edwards25519.Scalar
	if len(sig) != ed25519.SignatureSize {
		return comb.Sign{}, false
	}
	r := [32]byte(sig)
	if _, err := s.SetCanonicalBytes(sig[len(r):]); err != nil {
		return comb.Sign{}, false
	}
	digest := sha512.Sum512(append(append(append(make([]byte, 0, 512), r[:]...), e.public...), message...))
	_, _ = k.SetUniformBytes(digest[:]) // It fails only for another length.
	return e.multiples.Check(&s, &k, r)
}

func (*ed25519Scheme) tlsAlgorithm() byte { return tlsEd25519 }
