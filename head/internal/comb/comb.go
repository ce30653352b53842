// Package comb does the curve arithmetic of an Ed25519 check under a fixed key.
//
// An odd factor is a sum of powers of two that each have the sign + or -. Written
// in a few rows, each column of signs picks one point from a table. So a check
// takes 55 additions and 10 doublings. Nothing that it handles is secret.
package comb

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"sync"

	"filippo.io/edwards25519"
)

const (
	// A factor has so many signs.
	signs = 264
	// A table has one block for each run of columns. The blocks share their doublings.
	run = 11
	// More rows save additions, but each doubles a block. All keys share the base point's table.
	keyRows, baseRows = 8, 12
	maxColumns        = signs / keyRows
)

// A Table has multiples of a point, in 36 KiB for a key.
type Table struct {
	rows int
	// Choice c of block b is the sum, over each row r, of the point times
	// 2^(r*columns + b*run). Its sign is + where c has bit r, and in the last row:
	// negating a point is free.
	blocks []addend
	point  addend
}

// New makes the table of a key.
func New(point *edwards25519.Point) *Table { return newTable(point, keyRows) }

var base = sync.OnceValue(func() *Table { return newTable(edwards25519.NewGeneratorPoint(), baseRows) })

func newTable(point *edwards25519.Point, rows int) *Table {
	var powers [signs]edwards25519.Point
	powers[0] = *point
	for i := 1; i < len(powers); i++ {
		powers[i].Double(&powers[i-1])
	}
	columns, choices := signs/rows, 1<<(rows-1)
	size := columns / run * choices
	sums := make([]edwards25519.Point, size, size+1)
	for b := range columns / run {
		block := sums[b*choices:][:choices]
		block[0] = powers[(rows-1)*columns+b*run]
		for r := range rows - 1 {
			power := &powers[r*columns+b*run]
			for c := range 1 << r {
				block[c|1<<r].Add(&block[c], power)
				block[c].Subtract(&block[c], power)
			}
		}
	}
	all := addendsOf(append(sums, *point))
	return &Table{rows, all[:size], all[size]}
}

// Check begins to compare the encoding of [s]B + [k]P with r, where B is the base
// point and P is t's. It reports whether they agree in all but the sign of x.
func (t *Table) Check(s, k *edwards25519.Scalar, r [32]byte) (Sign, bool) {
	sum := t.sum(factorOf(s, uint8(rand.Uint32())), factorOf(k, uint8(rand.Uint32())))
	return sum.compare(r)
}

func (t *Table) sum(s, k factor) point {
	tables, factors := [...]*Table{base(), t}, [...]factor{s, k}
	var picked [signs/baseRows + signs/keyRows]*addend
	var minus [len(picked)]uint8
	n := 0
	for i, table := range tables {
		last, columns := table.rows-1, factors[i].columns(table.rows)
		for c, column := range columns[:signs/table.rows] {
			flip := column>>last - 1
			picked[n], minus[n] = &table.blocks[c/run<<last|int(column^flip)&(1<<last-1)], uint8(flip&1)
			n++
		}
	}
	fetch(picked[:])
	total := identity()
	for column := run - 1; column >= 0; column-- {
		if column < run-1 {
			total.double()
		}
		for n := column; n < len(picked); n += run {
			total.add(picked[n], minus[n])
		}
	}
	for i, table := range tables {
		if factors[i][0]%2 == 0 { // The columns stood for the next odd number.
			total.add(&table.point, 1)
		}
	}
	return total
}

// fetch reads both ends of each addend, so that the processor waits for memory once and not for each.
func fetch(addends []*addend) {
	var sum byte
	for _, a := range addends {
		sum += a.pair[0][0] + a.product[len(a.product)-1]
	}
	runtime.KeepAlive(sum)
}

// A factor is a number below 2^signs, with its lowest word first.
type factor [5]uint64

// groupOrder is the number of points on the curve, those of small order included.
var groupOrder = [4]uint64{0xc09318d2e7ae9f68, 0xa6f7cef517bce6b2, 0, 1 << 63}

// factorOf adds a multiple of groupOrder to s, which changes no product, but does
// change which points are picked. A check that always read the same ones would be
// faster the second time, and so tell that the node had seen its head.
func factorOf(s *edwards25519.Scalar, multiple uint8) (f factor) {
	encoded := s.Bytes()
	for i, word := range groupOrder {
		high, low := bits.Mul64(word, uint64(multiple))
		low, carry := bits.Add64(low, f[i], 0)
		high += carry
		f[i], carry = bits.Add64(low, binary.LittleEndian.Uint64(encoded[8*i:]), 0)
		f[i+1] = high + carry
	}
	return f
}

// columns writes the signs of f|1 in so many rows. A column has bit r for a + in
// row r. The sign of 2^i is + if f has bit i+1, and for the highest power.
func (f *factor) columns(rows int) (columns [maxColumns]uint16) {
	var fours [(maxColumns + 3) / 4]uint64
	width := uint(signs / rows)
	for r := range uint(rows) {
		first := r*width + 1
		row := f[first/64]>>(first%64) | f[first/64+1]<<(64-first%64)
		for i := range (width + 3) / 4 { // The product moves four bits 16 places apart.
			fours[i] |= row & 0xf * 0x2000_4000_8001 & 0x1_0001_0001_0001 << (r % 16)
			row >>= 4
		}
	}
	for c := range width {
		columns[c] = uint16(fours[c/4] >> (c % 4 * 16))
	}
	columns[width-1] |= 1 << (rows - 1)
	return columns
}
