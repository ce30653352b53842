package comb

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

const (
	limbBits = 30
	limbMask = 1<<limbBits - 1
	// topBit is 2^255, as a bit of the last limb.
	topBit = 255 % limbBits
	// overNineteen times 19 is 1, modulo 2^limbBits.
	overNineteen = 0x286bca1b
)

// An integer has its lowest limb first. Only the last may be negative, or pass limbBits.
type integer [9]int64

var prime = integer{limbMask - 18, limbMask, limbMask, limbMask, limbMask, limbMask, limbMask, limbMask, 1<<topBit - 1}

// invert returns 1/z, or 0 for 0, by the division steps of Bernstein and Yang
// ("Fast constant-time gcd computation and modular inversion", 2019). Unlike
// theirs and the library's, its time depends on z.
func invert(z *field.Element) (inverse field.Element) {
	// Modulo the prime, f is always d*z and g is e*z. When g is 0, f is 1 or -1.
	f, g, d, e := prime, integerOf(z), integer{}, integer{1}
	for delta := 1; g != (integer{}); {
		var m matrix
		m, delta = divisionSteps(delta, f[0], g[0])
		m.apply(&f, &g)
		m.apply(&d, &e)
	}
	if inverse = d.element(); f[len(f)-1] < 0 {
		inverse.Negate(&inverse)
	}
	return inverse
}

// A matrix is what limbBits steps do to a pair, times 2^limbBits. The magnitudes
// in a row add up to that at most.
type matrix struct{ u, v, q, r int64 }

// divisionSteps needs only the lowest limbs of f, which is odd, and of g.
func divisionSteps(delta int, f, g int64) (matrix, int) {
	var u, v, q, r int64 = 1, 0, 0, 1
	for left := limbBits; ; {
		zeros := bits.TrailingZeros64(uint64(g)|1<<(left&63)) & 63
		g, u, v, delta, left = g>>zeros, u<<zeros, v<<zeros, delta+zeros, left-zeros
		if left == 0 {
			return matrix{u, v, q, r}, delta
		}
		if delta > 0 {
			delta, f, g, u, v, q, r = -delta, g, -f, q, r, -u, -v
		}
		// No swap is due for 1-delta steps, so they can clear so many bits of g at once.
		// The inverse of f is f*(2-f*f), modulo 2^6.
		times := g * f * (f*f - 2) & (1<<(min(1-delta, left, 6)&63) - 1)
		g, q, r = g+times*f, q+times*u, r+times*v
	}
}

// apply multiplies a pair by m, and divides it by 2^limbBits. Where that would leave a
// remainder it first adds a multiple of the prime, so a number grows by one prime at most.
func (m matrix) apply(a, b *integer) {
	x, y := m.u*a[0]+m.v*b[0], m.q*a[0]+m.r*b[0]
	xPrimes, yPrimes := x*overNineteen&limbMask, y*overNineteen&limbMask
	x, y = x-19*xPrimes, y-19*yPrimes
	const last = len(a) - 1
	for i := 1; i <= last; i++ {
		x, y = x>>limbBits+m.u*a[i]+m.v*b[i], y>>limbBits+m.q*a[i]+m.r*b[i]
		if i == last {
			x, y = x+xPrimes<<topBit, y+yPrimes<<topBit
		}
		a[i-1], b[i-1] = x&limbMask, y&limbMask
	}
	a[last], b[last] = x>>limbBits, y>>limbBits
}

func integerOf(e *field.Element) (n integer) {
	var padded [40]byte
	copy(padded[:], e.Bytes())
	for i := range n {
		n[i] = int64(binary.LittleEndian.Uint64(padded[i*limbBits/8:]) >> (i * limbBits % 8) & limbMask)
	}
	return n
}

func (n *integer) element() (e field.Element) {
	var one, limb field.Element
	one.One()
	for i := len(n) - 1; i >= 0; i-- {
		if limb.Mult32(&one, uint32(max(n[i], -n[i]))); n[i] < 0 {
			limb.Negate(&limb)
		}
		e.Add(e.Mult32(&e, 1<<limbBits), &limb)
	}
	return e
}
