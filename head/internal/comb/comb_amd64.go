//go:build !purego

package comb

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

const (
	teeth  = 4
	blocks = 256 / (teeth * width)
)

// A Table has multiples of a point P, in 15 KiB. Choice c of block b is the sum
// of [2^(32b+8t)]P over the bits t of c.
type Table struct {
	blocks [blocks]struct{ sum, difference, product choices } // as in an addend
}

// New makes the table of an encoded point. It returns nil if this processor
// lacks the instructions, or if the encoding is no point.
func New(encoded []byte) *Table {
	point, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil || !cpu.X86.HasAVX512IFMA || !cpu.X86.HasAVX512DQ {
		return nil
	}
	t := new(Table)
	for b := range t.blocks {
		sums := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
		for range teeth {
			for _, without := range sums {
				sums = append(sums, new(edwards25519.Point).Add(without, point))
			}
			for range width {
				point.Add(point, point)
			}
		}
		for c, sum := range sums {
			t.set(b, c, sum)
		}
	}
	return t
}

func (t *Table) set(b, c int, point *edwards25519.Point) {
	x, y, z, xy := point.ExtendedCoordinates()
	z.Invert(z)
	store := func(in *choices, e *field.Element) {
		for i, limb := range limbsOf(e.Multiply(e, z)) {
			in[i][c] = limb
		}
	}
	store(&t.blocks[b].sum, new(field.Element).Add(y, x))
	store(&t.blocks[b].difference, new(field.Element).Subtract(y, x))
	store(&t.blocks[b].product, xy.Multiply(xy, twiceD))
}

var (
	base = sync.OnceValue(func() *Table { return New(edwards25519.NewGeneratorPoint().Bytes()) })

	one = new(field.Element).One()
	// The curve's constant d is -121665/121666.
	twiceD = func() *field.Element {
		d := new(field.Element).Mult32(one, 121666)
		return d.Negate(d.Mult32(d.Invert(d), 2*121665))
	}()
	twiceDs  = broadcast(limbsOf(twiceD))
	identity = points{y: broadcast(limbsOf(one)), z: broadcast(limbsOf(one))}
)

// points is eight points in extended coordinates.
type points struct{ x, y, z, t lanes }

// An addend is eight points as Y+X, Y-X and 2dT.
type addend struct{ sum, difference, product lanes }

// A workspace is kept off the stack, where it would be neither aligned nor small.
type workspace struct {
	total, upper points
	addend
	a, b, c, d, e, f, g, h lanes
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Sum returns the encoding of [s]B + [k]P, where B is the base point. The
// factors are little-endian, and are not reduced.
func (t *Table) Sum(s, k *[32]byte) [32]byte {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	w.total = identity
	w.addMultiples(base(), s)
	w.addMultiples(t, k)
	// Lane j still lacks its factor 2^j.
	for span := 1; span < width; span *= 2 {
		w.upper = w.total
		for _, l := range []*lanes{&w.upper.x, &w.upper.y, &w.upper.z, &w.upper.t} {
			for i := range l {
				copy(l[i][:], l[i][span:])
			}
		}
		for range span {
			w.addPoints(&w.upper, &w.upper)
		}
		w.addPoints(&w.total, &w.upper)
	}
	x, y, z := w.total.x.first(), w.total.y.first(), w.total.z.first()
	z.Invert(&z)
	encoded := [32]byte(y.Multiply(&y, &z).Bytes())
	encoded[31] |= byte(x.Multiply(&x, &z).IsNegative() << 7)
	return encoded
}

// addMultiples gives lane j of the total what bit j of each byte of factor stands for.
func (w *workspace) addMultiples(t *Table, factor *[32]byte) {
	for b := range t.blocks {
		var which [width]uint8
		word := binary.LittleEndian.Uint32(factor[teeth*b:])
		for j := range which {
			// The product gathers the lowest bit of each byte in the highest byte.
			which[j] = uint8((word >> j & 0x01010101) * 0x01020408 >> 24)
		}
		pick(&w.sum, &t.blocks[b].sum, &which)
		pick(&w.difference, &t.blocks[b].difference, &which)
		pick(&w.product, &t.blocks[b].product, &which)
		w.addAddend(&w.total, &w.total.z)
	}
}

// addPoints adds q to p, which may be the same.
func (w *workspace) addPoints(p, q *points) {
	add(&w.sum, &q.y, &q.x)
	sub(&w.difference, &q.y, &q.x)
	mul(&w.product, &q.t, &twiceDs)
	mul(&w.d, &p.z, &q.z)
	w.addAddend(p, &w.d)
}

// addAddend adds the addend to p, given the product of their Zs. The formula, of
// RFC 8032 section 5.1.4, holds for any two points.
func (w *workspace) addAddend(p *points, zs *lanes) {
	sub(&w.a, &p.y, &p.x)
	add(&w.b, &p.y, &p.x)
	mul(&w.c, &p.t, &w.product)
	mul(&w.a, &w.a, &w.difference)
	mul(&w.b, &w.b, &w.sum)
	add(&w.d, zs, zs)
	sub(&w.f, &w.d, &w.c)
	add(&w.g, &w.d, &w.c)
	sub(&w.e, &w.b, &w.a)
	add(&w.h, &w.b, &w.a)
	mul(&p.z, &w.f, &w.g)
	mul(&p.x, &w.e, &w.f)
	mul(&p.y, &w.g, &w.h)
	mul(&p.t, &w.e, &w.h)
}
