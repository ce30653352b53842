// Package comb does the curve arithmetic of an Ed25519 check under a fixed key.
//
// An odd factor is a sum of powers of two that each have the sign + or -. Written
// in a few rows, each column of signs picks one point from a table. So a check
// takes about 70 additions and 10 doublings. Nothing that it handles is secret.
package comb

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync"

	"filippo.io/edwards25519"
)

const (
	rows = 8
	// A table has one block for each run of columns. The blocks share their doublings.
	blocks, run = 3, 11
	columns     = blocks * run
	// Negating a point is free, so a block has only those whose last sign is +.
	choices = 1 << (rows - 1)
)

// A Table has multiples of a point, in 45 KiB.
type Table struct {
	// Choice c of block b is the sum, over each row r, of the point times
	// 2^(r*columns + b*run). Its sign is + where c has bit r, and in the last row.
	blocks [blocks * choices]addend
	point  addend
}

// New makes the table of a point.
func New(point *edwards25519.Point) *Table {
	var powers [rows * columns]edwards25519.Point
	powers[0] = *point
	for i := 1; i < len(powers); i++ {
		powers[i].Double(&powers[i-1])
	}
	sums := make([]edwards25519.Point, blocks*choices, blocks*choices+1)
	for b := range blocks {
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
	return &Table{[blocks * choices]addend(all), all[blocks*choices]}
}

var base = sync.OnceValue(func() *Table { return New(edwards25519.NewGeneratorPoint()) })

// Sum returns the encoding of [s]B + [k]P, where B is the base point and P is t's.
func (t *Table) Sum(s, k *edwards25519.Scalar) [32]byte {
	return t.sum(factorOf(s, uint8(rand.Uint32())), factorOf(k, uint8(rand.Uint32())))
}

func (t *Table) sum(s, k factor) [32]byte {
	terms := [...]struct {
		*Table
		factor
	}{{base(), s}, {t, k}}
	total := identity()
	for column := run - 1; column >= 0; column-- {
		// Copying them first lets the processor fetch them all at once.
		var picked [len(terms) * blocks]addend
		var negative [len(picked)]bool
		for i := range picked {
			term, b := &terms[i/blocks], i%blocks
			var choice int
			choice, negative[i] = term.column(b*run + column)
			picked[i] = term.blocks[b*choices+choice]
		}
		if column < run-1 {
			total.double()
		}
		for i := range picked {
			total.add(&picked[i], negative[i])
		}
	}
	for i := range terms {
		if term := &terms[i]; term.factor[0]%2 == 0 { // The columns stood for the next odd number.
			total.add(&term.point, true)
		}
	}
	return total.encode()
}

// A factor is a number below 2^(rows*columns), with its lowest word first.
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

// column returns the choice for one column of f|1. The sign of 2^i is + if f has
// bit i+1, and for the highest power.
func (f *factor) column(n int) (choice int, negative bool) {
	for r := range rows {
		bit := uint(r*columns + n + 1)
		choice |= int(f[bit/64]>>(bit%64)&1) << r
	}
	if negative = choice < choices && n < columns-1; negative {
		choice = ^choice
	}
	return choice & (choices - 1), negative
}
