package reference

import (
	"bytes"
	"crypto/sha3"
	"math/bits"
	"slices"
)

// The parameters of ML-DSA-44, under the names of FIPS 204.
const (
	q, dimension, tau, beta, omega = 8380417, 4, 39, 78, 80
	gamma1, gamma2                 = 1 << 17, (q - 1) / 88

	mldsaKeySize, mldsaSignatureSize, seedSize = 1312, 2420, 32
)

type polynomial [256]int64

func mod(n int64) int64 { return (n%q + q) % q }

var zetas = func() (powers polynomial) {
	for i, power := 0, int64(1); i < len(powers); i, power = i+1, power*1753%q {
		powers[bits.Reverse8(uint8(i))] = power
	}
	return powers
}()

func ntt(w polynomial) polynomial {
	for half, m := 128, 1; half >= 1; half /= 2 {
		for start := 0; start < len(w); start, m = start+2*half, m+1 {
			for j := start; j < start+half; j++ {
				t := zetas[m] * w[j+half] % q
				w[j], w[j+half] = w[j]+t, w[j]-t
			}
		}
	}
	return w
}

func inverseNTT(w polynomial) polynomial {
	for half, m := 1, 255; half < len(w); half *= 2 {
		for start := 0; start < len(w); start, m = start+2*half, m-1 {
			for j := start; j < start+half; j++ {
				w[j], w[j+half] = w[j]+w[j+half], zetas[m]*(w[j+half]-w[j])%q
			}
		}
	}
	const inverseOf256 = 8347681
	for i := range w {
		w[i] = mod(w[i] * inverseOf256)
	}
	return w
}

// unpack reads one row of a vector whose coefficients have so many bits.
func unpack(packed []byte, row, width int, value func(int64) int64) (p polynomial) {
	for i := range p {
		first, word := (row*len(p)+i)*width, int64(0)
		for j, b := range packed[first/8 : min(first/8+3, len(packed))] {
			word |= int64(b) << (8 * j)
		}
		p[i] = value(word >> (first % 8) & (1<<width - 1))
	}
	return p
}

// numbers returns a function that reads the hash's next so many bytes, lowest first.
func numbers(hash *sha3.SHAKE, seed []byte) func(size int) int64 {
	_, _ = hash.Write(seed) // A hash cannot fail.
	return func(size int) (n int64) {
		var next [8]byte
		_, _ = hash.Read(next[:size])
		for i, b := range next {
			n |= int64(b) << (8 * i)
		}
		return n
	}
}

func sampleUniform(seed []byte) (p polynomial) {
	next := numbers(sha3.NewSHAKE128(), seed)
	for i := 0; i < len(p); {
		if p[i] = next(3) & (1<<23 - 1); p[i] < q {
			i++
		}
	}
	return p
}

func sampleInBall(seed []byte) (c polynomial) {
	next := numbers(sha3.NewSHAKE256(), seed)
	signs := next(8)
	for i := int64(len(c) - tau); i < int64(len(c)); {
		if j := next(1); j <= i {
			c[i] = c[j]
			c[j] = 1 - 2*(signs&1)
			i, signs = i+1, signs>>1
		}
	}
	return c
}

func unpackHints(packed []byte) (hints [dimension][256]bool, ok bool) {
	at := byte(0)
	for row, end := range packed[omega:] {
		if end < at || end > omega {
			return hints, false
		}
		for first := at; at < end; at++ {
			if at > first && packed[at-1] >= packed[at] {
				return hints, false
			}
			hints[row][packed[at]] = true
		}
	}
	return hints, len(bytes.Trim(packed[at:omega], "\x00")) == 0
}

func useHint(hinted bool, r int64) int64 {
	const values = (q - 1) / (2 * gamma2)
	high := (r + gamma2 - 1) / (2 * gamma2)
	if hinted && r > high*2*gamma2 {
		high++
	} else if hinted {
		high--
	}
	return (high + values) % values
}

type mldsaKey struct {
	a    [dimension][dimension]polynomial
	t    [dimension]polynomial
	hash []byte
}

func newMLDSAKey(packed []byte) *mldsaKey {
	k := &mldsaKey{hash: sha3.SumSHAKE256(packed, 64)}
	for row := range dimension {
		k.t[row] = ntt(unpack(packed[seedSize:], row, 10, func(n int64) int64 { return n << 13 }))
		for column := range dimension {
			k.a[row][column] = sampleUniform(slices.Concat(packed[:seedSize], []byte{byte(column), byte(row)}))
		}
	}
	return k
}

// verify takes a signature of the right size, with an empty context.
func (k *mldsaKey) verify(message, signature []byte) bool {
	hints, ok := unpackHints(signature[mldsaSignatureSize-omega-dimension:])
	var z [dimension]polynomial
	for row := range z {
		p := unpack(signature[seedSize:], row, 18, func(n int64) int64 { return gamma1 - n })
		z[row], ok = ntt(p), ok && max(slices.Max(p[:]), -slices.Min(p[:])) < gamma1-beta
	}
	c, committed := ntt(sampleInBall(signature[:seedSize])), sha3.SumSHAKE256(slices.Concat(k.hash, []byte{0, 0}, message), 64)
	for row := range dimension {
		var w polynomial
		for i := range w {
			a := &k.a[row]
			w[i] = (a[0][i]*z[0][i] + a[1][i]*z[1][i] + a[2][i]*z[2][i] + a[3][i]*z[3][i] - c[i]*k.t[row][i]) % q
		}
		four := int64(0)
		for i, r := range inverseNTT(w) {
			if four |= useHint(hints[row][i], r) << (6 * (i % 4)); i%4 == 3 {
				committed, four = append(committed, byte(four), byte(four>>8), byte(four>>16)), 0
			}
		}
	}
	return ok && bytes.Equal(sha3.SumSHAKE256(committed, seedSize), signature[:seedSize])
}
