package comb

import (
	"bytes"
	"crypto/sha512"
	"math/rand/v2"
	"sync"
	"testing"

	"filippo.io/edwards25519"

	"keelstone.example/treepollen/internal/must"
)

func scalarOf(seed []byte) *edwards25519.Scalar {
	var wide [64]byte
	copy(wide[:], seed)
	return must.Get(edwards25519.NewScalar().SetUniformBytes(wide[:]))
}

func encodes(encoded [32]byte, p point) bool {
	sign, ok := p.compare(encoded)
	return ok && sign.Holds()
}

func flipped(encoded [32]byte, bit int) [32]byte {
	encoded[bit/8] ^= 1 << (bit % 8)
	return encoded
}

// FuzzSum takes any point, also one with a part of small order, and any factors.
func FuzzSum(f *testing.F) {
	largest := edwards25519.NewScalar().Negate(scalarOf([]byte{1})).Bytes()
	f.Add([]byte{}, largest, largest, uint8(255), uint8(255))
	f.Add([]byte{1}, []byte{}, []byte{}, uint8(0), uint8(0))
	f.Add([]byte{3}, []byte{1}, []byte{2}, uint8(0), uint8(1))
	for i := range byte(60) {
		digest := sha512.Sum512([]byte{i})
		f.Add(digest[16:], digest[:], digest[8:], digest[0], digest[1])
	}
	f.Fuzz(func(t *testing.T, pointSeed, sSeed, kSeed []byte, sMultiple, kMultiple uint8) {
		var encoded [32]byte
		copy(encoded[:], pointSeed)
		p, err := new(edwards25519.Point).SetBytes(encoded[:])
		if err != nil {
			return
		}
		s, k := scalarOf(sSeed), scalarOf(kSeed)
		got := New(p).sum(factorOf(s, sMultiple), factorOf(k, kMultiple))
		want := [32]byte(p.VarTimeDoubleScalarBaseMult(k, p, s).Bytes())
		if !encodes(want, got) {
			t.Errorf("[%x]B + [%x]%x is not %x", s.Bytes(), k.Bytes(), encoded, want)
		}
		for bit := range 256 {
			if other := flipped(want, bit); encodes(other, got) {
				t.Errorf("[%x]B + [%x]%x passes for %x", s.Bytes(), k.Bytes(), encoded, other)
			}
		}
	})
}

func TestTheMultipleChangesThePicksAndNotTheSum(t *testing.T) {
	digest := sha512.Sum512(nil)
	p, k := must.Get(new(edwards25519.Point).SetBytes(append([]byte{3}, make([]byte, 31)...))), scalarOf(digest[:])
	table, want := New(p), new(edwards25519.Point).VarTimeDoubleScalarBaseMult(k, p, k).Bytes()
	picks := map[[2]int]map[uint16]bool{} // by rows and column
	for multiple := range 256 {
		f := factorOf(k, uint8(multiple))
		if !encodes([32]byte(want), table.sum(f, f)) {
			t.Errorf("multiple %d: the sum is not %x", multiple, want)
		}
		for _, rows := range []int{keyRows, baseRows} {
			columns := f.columns(rows)
			for c, column := range columns[:signs/rows] {
				at := [2]int{rows, c}
				if picks[at] == nil {
					picks[at] = map[uint16]bool{}
				}
				picks[at][max(column, ^column%(1<<rows))] = true
			}
		}
	}
	for at, choices := range picks {
		if len(choices) < 16 {
			t.Errorf("with %d rows, column %d picks among only %d points", at[0], at[1], len(choices))
		}
	}
}

// Signs join and are asked for in any order, from several goroutines, and more than once.
func TestASignInABatchHoldsAsItDoesAlone(t *testing.T) {
	generator := edwards25519.NewGeneratorPoint()
	table := New(generator)
	var batch Batch
	var workers sync.WaitGroup
	for worker := range byte(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			var added []*Sign
			var want []bool
			for i := range byte(200) {
				digest := sha512.Sum512([]byte{worker, i})
				s, good := scalarOf(digest[:i%64]), random.IntN(2) == 0
				r := [32]byte(new(edwards25519.Point).VarTimeDoubleScalarBaseMult(s, generator, s).Bytes())
				if !good {
					r = flipped(r, 255)
				}
				sign, ok := table.Check(s, s, r)
				added, want = append(added, batch.Add(sign)), append(want, good)
				if n := len(added) - 1 - random.IntN(40); !ok || n >= 0 && added[n].Holds() != want[n] {
					t.Errorf("worker %d, check %d: y agrees = %v, or sign %d is wrong", worker, i, ok, n)
				}
			}
			for n, sign := range added {
				if sign.Holds() != want[n] {
					t.Errorf("worker %d: sign %d is wrong", worker, n)
				}
			}
		})
	}
	if workers.Wait(); len(batch.waiting) > 0 {
		t.Errorf("the batch still holds %d signs", len(batch.waiting))
	}
}

func BenchmarkCheck(b *testing.B) {
	s, table := scalarOf(bytes.Repeat([]byte{7}, 64)), New(edwards25519.NewGeneratorPoint())
	for b.Loop() {
		sign, _ := table.Check(s, s, [32]byte{})
		s = scalarOf(sign.x[:])
	}
}

func BenchmarkNew(b *testing.B) {
	for b.Loop() {
		New(edwards25519.NewGeneratorPoint())
	}
}
