//go:build !purego

package comb

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"keelstone.example/treepollen/internal/must"
)

const limbBound = 1<<limbBits + 1<<15

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func needInstructions(tb testing.TB) {
	tb.Helper()
	if base() == nil {
		tb.Skip("this processor lacks AVX-512 IFMA")
	}
}

func (l *lanes) number(lane int) *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(l[:]) {
		n.Lsh(n, limbBits).Add(n, new(big.Int).SetUint64(limb[lane]))
	}
	return n.Mod(n, prime)
}

// edgyLanes favours the limbs at which carries go wrong, which a signature all but never has.
func edgyLanes(r *rand.Rand) (l lanes) {
	edges := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, limbBound - 1}
	for lane := range width {
		rarely, same := 1+r.IntN(8), edges[r.IntN(len(edges))]
		for i := range l {
			switch {
			case r.IntN(rarely) == 0:
				l[i][lane] = r.Uint64N(limbBound)
			case lane%2 == 0:
				l[i][lane] = same
			default:
				l[i][lane] = edges[r.IntN(len(edges))]
			}
		}
	}
	return l
}

func TestFieldAgreesWithBigNumbersAndKeepsItsBound(t *testing.T) {
	needInstructions(t)
	r := rand.New(rand.NewPCG(1, 2))
	for _, op := range []struct {
		name string
		got  func(out, a, b *lanes)
		want func(out, a, b *big.Int) *big.Int
	}{{"+", add, (*big.Int).Add}, {"-", sub, (*big.Int).Sub}, {"*", mul, (*big.Int).Mul}} {
		for range 3000 {
			a, b := edgyLanes(r), edgyLanes(r)
			out := a
			op.got(&out, &out, &b)
			for lane := range width {
				want := op.want(new(big.Int), a.number(lane), b.number(lane))
				if out.number(lane).Cmp(want.Mod(want, prime)) != 0 {
					t.Fatalf("lane %d of %x %s %x: got %x, want %x", lane, a, op.name, b, out.number(lane), want)
				}
			}
			for _, limb := range out {
				if slices.Max(limb[:]) >= limbBound {
					t.Fatalf("%x %s %x has a limb past the bound: %x", a, op.name, b, out)
				}
			}
		}
	}
}

func TestLimbsConvertBothWays(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		l := edgyLanes(r)
		e := l.first()
		bigEndian, again := e.Bytes(), broadcast(limbsOf(&e))
		slices.Reverse(bigEndian)
		if want := l.number(0); new(big.Int).SetBytes(bigEndian).Cmp(want) != 0 || again.number(0).Cmp(want) != 0 {
			t.Fatalf("%x became %x, and then %x", l, bigEndian, again)
		}
	}
}

// multiple doubles and adds, since the library would reduce the factor.
func multiple(p *edwards25519.Point, factor [32]byte) *edwards25519.Point {
	sum := edwards25519.NewIdentityPoint()
	for bit := 255; bit >= 0; bit-- {
		if sum.Add(sum, sum); factor[bit/8]>>(bit%8)&1 == 1 {
			sum.Add(sum, p)
		}
	}
	return sum
}

// FuzzSum takes any point, also one of small order or in a second encoding, and any factors.
func FuzzSum(f *testing.F) {
	ones := bytes.Repeat([]byte{0xff}, 32)
	f.Add([]byte{}, ones, ones)
	f.Add([]byte{1}, []byte{}, []byte{})
	f.Add(append([]byte{0xf0}, ones...), []byte{1}, ones)
	for i := range byte(40) {
		digest := sha512.Sum512([]byte{i})
		f.Add(digest[16:], digest[:], digest[32:])
	}
	f.Fuzz(func(t *testing.T, pointBytes, sBytes, kBytes []byte) {
		needInstructions(t)
		var encoded, s, k [32]byte
		copy(encoded[:], pointBytes)
		copy(s[:], sBytes)
		copy(k[:], kBytes)
		table := New(encoded[:])
		point, err := new(edwards25519.Point).SetBytes(encoded[:])
		if (table == nil) != (err != nil) {
			t.Fatalf("point %x: has a table = %v, but the library says %v", encoded, table != nil, err)
		}
		if table == nil {
			return
		}
		want := point.Add(multiple(edwards25519.NewGeneratorPoint(), s), multiple(point, k)).Bytes()
		if got := table.Sum(&s, &k); !bytes.Equal(got[:], want) {
			t.Errorf("[%x]B + [%x]%x: got %x, want %x", s, k, encoded, got, want)
		}
	})
}

func BenchmarkSum(b *testing.B) {
	needInstructions(b)
	s := [32]byte(must.Get(edwards25519.NewScalar().SetUniformBytes(bytes.Repeat([]byte{7}, 64))).Bytes())
	for b.Loop() {
		s = base().Sum(&s, &s)
	}
}
