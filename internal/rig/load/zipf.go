package load

import (
	"math/rand/v2"
	"slices"
)

// A zipf draws rank k, counted from 0, in proportion to 1/(k+1). The standard library's generator
// cannot do that exponent. It holds the cumulative shares.
type zipf []float64

func newZipf(n int) zipf {
	z, sum := make(zipf, n), 0.0
	for k := range z {
		sum += 1 / float64(k+1)
		z[k] = sum
	}
	for k := range z {
		z[k] /= sum
	}
	return z
}

func (z zipf) draw(random *rand.Rand) int {
	k, _ := slices.BinarySearch(z, random.Float64())
	return min(k, len(z)-1)
}

func (z zipf) share(k int) float64 { return z[0] / float64(k+1) }
