package quickverify

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"

	"filippo.io/nistec"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const scalarSize = 32

// multiples has a point times each hexadecimal digit but zero, for each place of a scalar from the lowest.
type multiples [2 * scalarSize][15]nistec.P256Point

func newMultiples(point *nistec.P256Point) *multiples {
	table, unit := new(multiples), nistec.NewP256Point().Set(point)
	for place := range table {
		sum := nistec.NewP256Point().Set(unit)
		for digit := range table[place] {
			table[place][digit].Set(sum)
			sum.Add(sum, unit)
		}
		unit = sum
	}
	return table
}

// addTo adds the point times a big-endian scalar to sum.
func (m *multiples) addTo(sum *nistec.P256Point, scalar []byte) {
	for place := range m {
		if digit := scalar[scalarSize-1-place/2] >> (4 * (place % 2)) & 15; digit != 0 {
			sum.Add(sum, &m[place][digit-1])
		}
	}
}

// P256 is a head.ECDSAVerifier for that curve. Like [Ed25519], it does all its preparation at once.
func P256(public *ecdsa.PublicKey) func(digest, sig []byte) bool {
	encoded, err := public.Bytes()
	if err != nil || public.Curve != elliptic.P256() {
		return nil
	}
	key, err := nistec.NewP256Point().SetBytes(encoded)
	if err != nil {
		return nil
	}
	ofKey, order := newMultiples(key), public.Params().N
	return func(digest, sig []byte) bool {
		r, s, ok := parsePair(sig, order)
		if !ok {
			return false
		}
		inverse := s.ModInverse(s, order)
		overS := func(n *big.Int) []byte {
			product := new(big.Int).Mul(n, inverse)
			return product.Mod(product, order).FillBytes(make([]byte, scalarSize))
		}
		// The x of (digest G + r key) / s must be r, modulo the order.
		sum, err := nistec.NewP256Point().ScalarBaseMult(overS(new(big.Int).SetBytes(digest[:min(len(digest), scalarSize)])))
		if err != nil {
			return false
		}
		ofKey.addTo(sum, overS(r))
		encodedX, err := sum.BytesX() // It fails at infinity.
		x := new(big.Int).SetBytes(encodedX)
		return err == nil && x.Mod(x, order).Cmp(r) == 0
	}
}

// parsePair takes only DER, and only numbers from 1 to below the order.
func parsePair(sig cryptobyte.String, order *big.Int) (r, s *big.Int, ok bool) {
	var pair cryptobyte.String
	r, s = new(big.Int), new(big.Int)
	read := func(n *big.Int) bool { return pair.ReadASN1Integer(n) && n.Sign() > 0 && n.Cmp(order) < 0 }
	return r, s, sig.ReadASN1(&pair, asn1.SEQUENCE) && sig.Empty() && read(r) && read(s) && pair.Empty()
}
