package comb

import (
	"bytes"
	"crypto/sha512"
	"testing"

	"filippo.io/edwards25519"

	"keelstone.example/treepollen/internal/must"
)

func scalarOf(seed []byte) *edwards25519.Scalar {
	var wide [64]byte
	copy(wide[:], seed)
	return must.Get(edwards25519.NewScalar().SetUniformBytes(wide[:]))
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
		if want := p.VarTimeDoubleScalarBaseMult(k, p, s).Bytes(); !bytes.Equal(got[:], want) {
			t.Errorf("[%x]B + [%x]%x: got %x, want %x", s.Bytes(), k.Bytes(), encoded, got, want)
		}
	})
}

func TestTheMultipleChangesThePicksAndNotTheSum(t *testing.T) {
	digest := sha512.Sum512(nil)
	p, k := must.Get(new(edwards25519.Point).SetBytes(append([]byte{3}, make([]byte, 31)...))), scalarOf(digest[:])
	table, want := New(p), new(edwards25519.Point).VarTimeDoubleScalarBaseMult(k, p, k).Bytes()
	var picks [columns]map[int]bool
	for n := range picks {
		picks[n] = map[int]bool{}
	}
	for multiple := range 256 {
		f := factorOf(k, uint8(multiple))
		if got := table.sum(f, f); !bytes.Equal(got[:], want) {
			t.Errorf("multiple %d: got %x, want %x", multiple, got, want)
		}
		for n := range picks {
			choice, _ := f.column(n)
			picks[n][choice] = true
		}
	}
	for n, choices := range picks {
		if len(choices) < 16 {
			t.Errorf("column %d picks among only %d points", n, len(choices))
		}
	}
}

func BenchmarkSum(b *testing.B) {
	s := scalarOf(bytes.Repeat([]byte{7}, 64))
	for b.Loop() {
		sum := base().Sum(s, s)
		s = scalarOf(sum[:])
	}
}

func BenchmarkNew(b *testing.B) {
	for b.Loop() {
		New(edwards25519.NewGeneratorPoint())
	}
}
