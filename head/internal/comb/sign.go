package comb

import (
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A Sign is what is left of a check: whether x/z is odd. It needs an inversion,
// which takes a quarter of a check unless many share it.
type Sign struct {
	x, z fp.Elt // The z of a point is never zero.
	odd  byte

	batch       *Batch
	known, good bool
}

// compare reports whether an encoding has the y of p, in its one canonical form.
func (p *point) compare(encoded [32]byte) (Sign, bool) {
	y, odd := fp.Elt(encoded), encoded[fp.Size-1]>>7
	y[fp.Size-1] &= 0x7f
	difference := y
	if fp.Modp(&difference); difference != y {
		return Sign{}, false
	}
	fp.Mul(&difference, &y, &p.z)
	fp.Sub(&difference, &difference, &p.y)
	return Sign{x: p.x, z: p.z, odd: odd}, fp.IsZero(&difference)
}

// A Batch is the signs that will share an inversion. The zero value is ready, for concurrent use.
type Batch struct {
	mu      sync.Mutex
	waiting []*Sign
}

// Add makes s wait until it, or any other sign of the batch, is asked whether it holds.
func (b *Batch) Add(s Sign) *Sign {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.batch, b.waiting = b, append(b.waiting, &s)
	return &s
}

// Holds ends the check.
func (s *Sign) Holds() bool {
	if b := s.batch; b != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		if !s.known {
			settle(b.waiting...)
			clear(b.waiting)
			b.waiting = b.waiting[:0]
		}
	} else if !s.known {
		settle(s)
	}
	return s.good
}

// settle inverts the product of all zs. Each x is then multiplied by that, and by the other zs.
func settle(all ...*Sign) {
	product := fp.Elt{1}
	for _, s := range all {
		fp.Mul(&s.x, &s.x, &product)
		fp.Mul(&product, &product, &s.z)
	}
	fp.Inv(&product, &product)
	for i := len(all) - 1; i >= 0; i-- {
		s := all[i]
		fp.Mul(&s.x, &s.x, &product)
		fp.Mul(&product, &product, &s.z)
		fp.Modp(&s.x)
		s.known, s.good = true, s.x[0]&1 == s.odd
	}
}
