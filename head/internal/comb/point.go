package comb

import (
	"math/big"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A point is in extended coordinates. Unlike the library's, it can add an addend,
// in seven products and not nine. The formulas are those of RFC 8032, section 5.1.4,
// and hold for all points.
type point struct{ x, y, z, t field.Element }

// An addend is a point as y+x, y-x and 2dxy.
type addend struct{ sum, difference, product field.Element }

func identity() (p point) {
	p.y.One()
	p.z.One()
	return p
}

// addendsOf converts points with a single inversion between them.
func addendsOf(points []edwards25519.Point) []addend {
	const dNumerator, dDenominator = 121665, 121666 // d is negative
	var twiceD, inverse field.Element
	twiceD.Invert(twiceD.Mult32(twiceD.One(), dDenominator))
	twiceD.Negate(twiceD.Mult32(&twiceD, 2*dNumerator))

	before := make([]field.Element, len(points)) // the product of the earlier Zs
	inverse.One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i] = inverse
		inverse.Multiply(&inverse, z)
	}
	inverse.Invert(&inverse)
	addends := make([]addend, len(points))
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		overZ, a := before[i].Multiply(&before[i], &inverse), &addends[i]
		inverse.Multiply(&inverse, z)
		a.sum.Add(y.Multiply(y, overZ), x.Multiply(x, overZ))
		a.difference.Subtract(y, x)
		a.product.Multiply(x.Multiply(x, y), &twiceD)
	}
	return addends
}

// add adds q to p, or subtracts it.
func (p *point) add(q *addend, negative bool) {
	var a, b, c, d, e, h field.Element
	sum, difference, f, g := &q.sum, &q.difference, new(field.Element), new(field.Element)
	minus, plus := f, g
	if negative {
		sum, difference, minus, plus = difference, sum, g, f
	}
	a.Subtract(&p.y, &p.x)
	b.Add(&p.y, &p.x)
	d.Add(&p.z, &p.z)
	c.Multiply(&p.t, &q.product)
	a.Multiply(&a, difference)
	b.Multiply(&b, sum)
	minus.Subtract(&d, &c)
	plus.Add(&d, &c)
	p.set(e.Subtract(&b, &a), f, g, h.Add(&b, &a))
}

func (p *point) double() {
	var a, b, c, e, f, g, h field.Element
	a.Square(&p.x)
	b.Square(&p.y)
	c.Square(&p.z)
	e.Square(e.Add(&p.x, &p.y))
	h.Add(&a, &b)
	g.Subtract(&a, &b)
	p.set(e.Subtract(&h, &e), f.Add(c.Add(&c, &c), &g), &g, &h)
}

func (p *point) set(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.z.Multiply(f, g)
	p.t.Multiply(e, h)
}

func (p *point) encode() [32]byte {
	var x, y field.Element
	overZ := inverseOf(&p.z)
	encoded := [32]byte(y.Multiply(&p.y, &overZ).Bytes())
	encoded[31] |= byte(x.Multiply(&p.x, &overZ).IsNegative() << 7)
	return encoded
}

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// inverseOf is faster than the field's own inversion, which takes constant time.
// The z of a point is never zero.
func inverseOf(z *field.Element) (inverse field.Element) {
	var n big.Int
	encoded := z.Bytes()
	slices.Reverse(encoded)
	slices.Reverse(n.ModInverse(n.SetBytes(encoded), prime).FillBytes(encoded))
	_, _ = inverse.SetBytes(encoded) // It fails only for another length.
	return inverse
}
