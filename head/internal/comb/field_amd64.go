//go:build !purego

package comb

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

const (
	width    = 8
	limbs    = 5
	limbBits = 51
)

// lanes is eight numbers modulo 2^255-19, limb by limb.
//
// Every limb that goes into or comes out of an operation is below 2^51 + 2^15.
// That fits the multiplier's 52 bits, and is less than a limb of twicePrime. A
// column of a product stays below 15 * 2^52, and below 2^61 once it is folded, so
// a carry is below 2^10, and below 2^15 once it has wrapped.
type lanes [limbs][width]uint64

// choices is sixteen numbers, limb by limb.
type choices [limbs][2 * width]uint64

// The assembly reads these.
//
//nolint:unused // The linter does not read assembly.
var (
	limbMask uint64 = 1<<limbBits - 1
	// wrap is 2^255, modulo the prime.
	wrap       uint64 = 19
	twicePrime        = broadcast([limbs]uint64{2 * (limbMask + 1 - wrap), 2 * limbMask, 2 * limbMask, 2 * limbMask, 2 * limbMask})
)

//go:noescape
func add(out, a, b *lanes)

//go:noescape
func sub(out, a, b *lanes)

//go:noescape
func mul(out, a, b *lanes)

// pick reads all of from, whichever numbers it picks.
//
//go:noescape
func pick(out *lanes, from *choices, which *[width]uint8)

func broadcast(number [limbs]uint64) (l lanes) {
	for i, limb := range number {
		for lane := range width {
			l[i][lane] = limb
		}
	}
	return l
}

func limbsOf(e *field.Element) (number [limbs]uint64) {
	var padded [40]byte
	copy(padded[:], e.Bytes())
	for i := range number {
		number[i] = binary.LittleEndian.Uint64(padded[i*limbBits/8:]) >> (i * limbBits % 8) & limbMask
	}
	return number
}

// first returns the number in the first lane.
func (l *lanes) first() (e field.Element) {
	var wide [64]byte
	var carry uint64
	for i := range limbs - 1 {
		// Limb i+1 starts in word i, and ends in the next.
		shift := (i + 1) * limbBits % 64
		low := l[i][0]
		if i > 0 {
			low >>= 64 - i*limbBits%64
		}
		var word uint64
		word, carry = bits.Add64(low, l[i+1][0]<<shift, carry)
		binary.LittleEndian.PutUint64(wide[8*i:], word)
	}
	_, _ = e.SetWideBytes(wide[:]) // It fails only for another length.
	return e
}
