package comb

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// A point is in extended coordinates. Unlike the library's, it can add an addend,
// in seven products and not nine. The formulas are those of RFC 8032, section 5.1.4,
// and hold for all points.
type point struct{ x, y, z, t fp.Elt }

// An addend is a point as y+x and y-x, and 2dxy.
type addend struct {
	pair    [2]fp.Elt
	product fp.Elt
}

func identity() point { return point{y: fp.Elt{1}, z: fp.Elt{1}} }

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
		a.pair = [2]fp.Elt{fp.Elt(y.Multiply(y, overZ).Bytes()), fp.Elt(x.Multiply(x, overZ).Bytes())}
		fp.AddSub(&a.pair[0], &a.pair[1])
		a.product = fp.Elt(x.Multiply(x.Multiply(x, y), &twiceD).Bytes())
	}
	return addends
}

// add adds q to p, or subtracts it if minus is 1. A branch on that would often be guessed wrong.
func (p *point) add(q *addend, minus uint8) {
	var gf [2]fp.Elt
	same, other := minus&1, ^minus&1
	fp.Mul(&p.t, &p.t, &q.product)
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.x, &p.x, &q.pair[other])
	fp.Mul(&p.y, &p.y, &q.pair[same])
	fp.Add(&p.z, &p.z, &p.z)
	fp.Add(&gf[same], &p.z, &p.t)
	fp.Sub(&gf[other], &p.z, &p.t)
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.z, &gf[0], &gf[1])
	fp.Mul(&p.t, &p.x, &p.y)
	fp.Mul(&p.x, &p.x, &gf[1])
	fp.Mul(&p.y, &p.y, &gf[0])
}

func (p *point) double() {
	var e, f, g, h fp.Elt
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&h, &p.x)
	fp.Sqr(&g, &p.y)
	fp.Sqr(&f, &p.z)
	fp.Sqr(&e, &e)
	fp.AddSub(&h, &g)
	fp.Add(&f, &f, &f)
	fp.Sub(&e, &h, &e)
	fp.Add(&f, &f, &g)
	fp.Mul(&p.t, &e, &h)
	fp.Mul(&p.x, &e, &f)
	fp.Mul(&p.y, &g, &h)
	fp.Mul(&p.z, &f, &g)
}
