package quickverify

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// scalarBits holds a reduced scalar, which has 253, and the carry of its last signed digit.
const scalarBits = 254

// twoD is twice the curve's constant -121665/121666.
var twoD = func() *field.Element {
	one, d := new(field.Element).One(), new(field.Element)
	d.Invert(d.Mult32(one, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
}()

// A term is a point (x, y), in the form that is cheapest to add.
type term struct{ yPlusX, yMinusX, twoDXY field.Element }

// sum is a point in extended coordinates: x/z, y/z, and their product t/z.
type sum struct{ x, y, z, t field.Element }

// add is the mixed addition of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited", section 3.1.
// It holds for all points of the curve, so there is no special case.
func (s *sum) add(q *term, negated bool) {
	var a, b, c, d, e, f, g, h field.Element
	plus, minus, dMinusC, dPlusC := &q.yPlusX, &q.yMinusX, &f, &g
	if negated { // That changes the sign of x.
		plus, minus, dMinusC, dPlusC = minus, plus, dPlusC, dMinusC
	}
	a.Multiply(a.Subtract(&s.y, &s.x), minus)
	b.Multiply(b.Add(&s.y, &s.x), plus)
	c.Multiply(&s.t, &q.twoDXY)
	d.Add(&s.z, &s.z)
	e.Subtract(&b, &a)
	dMinusC.Subtract(&d, &c)
	dPlusC.Add(&d, &c)
	h.Add(&b, &a)
	s.x.Multiply(&e, &f)
	s.y.Multiply(&g, &h)
	s.z.Multiply(&f, &g)
	s.t.Multiply(&e, &h)
}

// encode gives y and the sign of x, as RFC 8032 does.
func (s *sum) encode() [32]byte {
	var overZ, x, y field.Element
	overZ.Invert(&s.z)
	encoded := [32]byte(y.Multiply(&s.y, &overZ).Bytes())
	encoded[31] |= byte(x.Multiply(&s.x, &overZ).IsNegative() << 7)
	return encoded
}

// table has a point times each positive digit, for each place of a scalar in signed digits of width bits.
// To multiply by it takes one addition for each place, and no doubling.
type table struct {
	width int
	terms []term
}

func newTable(point *edwards25519.Point, width int) table {
	places, digits := (scalarBits+width-1)/width, 1<<(width-1)
	points, unit := make([]edwards25519.Point, places*digits), new(edwards25519.Point).Set(point)
	for place := range places {
		row := points[place*digits:][:digits]
		row[0].Set(unit)
		for i := 1; i < digits; i++ {
			row[i].Add(&row[i-1], unit)
		}
		unit.Add(&row[digits-1], &row[digits-1])
	}
	return table{width, termsOf(points)}
}

// termsOf divides the points by their z with one inversion, that of the product of all.
func termsOf(points []edwards25519.Point) []term {
	terms, before := make([]term, len(points)), make([]field.Element, len(points))
	product := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i].Set(product)
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, t := points[i].ExtendedCoordinates()
		overZ := before[i].Multiply(&before[i], inverse)
		inverse.Multiply(inverse, z)
		x.Multiply(x, overZ)
		y.Multiply(y, overZ)
		terms[i].yPlusX.Add(y, x)
		terms[i].yMinusX.Subtract(y, x)
		terms[i].twoDXY.Multiply(t.Multiply(t, overZ), twoD)
	}
	return terms
}

// addTimes adds the table's point times a scalar. Its time depends on the scalar, which in a check is no secret.
func (s *sum) addTimes(t table, scalar *edwards25519.Scalar) {
	var padded [32 + 2]byte
	copy(padded[:], scalar.Bytes())
	digits, carry := 1<<(t.width-1), 0
	for bit, row := 0, t.terms; len(row) > 0; bit, row = bit+t.width, row[digits:] {
		digit := carry + int(binary.LittleEndian.Uint16(padded[bit/8:]))>>(bit%8)&(2*digits-1)
		if carry = 0; digit > digits {
			digit, carry = digit-2*digits, 1
		}
		if digit != 0 {
			s.add(&row[max(digit, -digit)-1], digit < 0)
		}
	}
}
