package head

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// maxTables bounds the keys of a set of logs that get a table of 40 KiB. Tables
// are made at once: if use made them, the time of a check would tell of earlier ones.
const maxTables = 64

// ed25519Scheme accepts exactly what crypto/ed25519 accepts: evidence must convince everyone.
type ed25519Scheme struct {
	public []byte
	// The point is negated and not its factor, which would give another result
	// for a key with a component of small order.
	negated curve.EdwardsPoint
	// multiples, if not nil, is a table for negated that saves about 40% of a check.
	multiples *curve.EdwardsBasepointTable
}

func newEd25519(public []byte) (*ed25519Scheme, error) {
	if len(public) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("an Ed25519 key has %d bytes, not %d", ed25519.PublicKeySize, len(public))
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(public))
	if err != nil || point.IsSmallOrder() {
		return nil, errors.New("not a usable Ed25519 key")
	}
	return &ed25519Scheme{public: bytes.Clone(public), negated: *point.Neg(point)}, nil
}

func (e *ed25519Scheme) makeTable() { e.multiples = curve.NewEdwardsBasepointTable(&e.negated) }

// verify checks that [s]B - [k]A is encoded as R (RFC 8032, section 5.1.7).
func (e *ed25519Scheme) verify(message, sig []byte) ([]byte, bool) {
	if len(sig) != ed25519.SignatureSize {
		return nil, false
	}
	r := sig[:curve.CompressedPointSize]
	digest := sha512.Sum512(append(append(append(make([]byte, 0, 512), r...), e.public...), message...))
	var k, s scalar.Scalar
	_, _ = k.SetBytesModOrderWide(digest[:]) // It fails only for another length.
	if _, err := s.SetCanonicalBytes(sig[len(r):]); err != nil {
		return nil, false
	}
	var sum, term curve.EdwardsPoint
	if e.multiples == nil {
		sum.DoubleScalarMulBasepointVartime(&k, &e.negated, &s)
	} else {
		sum.Add(sum.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s), term.MulBasepoint(e.multiples, &k))
	}
	var encoded curve.CompressedEdwardsY
	return sig, bytes.Equal(encoded.SetEdwardsPoint(&sum)[:], r)
}

func (*ed25519Scheme) tlsAlgorithm() byte { return tlsEd25519 }
