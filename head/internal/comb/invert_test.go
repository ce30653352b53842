package comb

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"filippo.io/edwards25519/field"

	"keelstone.example/treepollen/internal/must"
)

func FuzzInvert(f *testing.F) {
	f.Add([]byte{})
	for i := range 32 {
		digest := sha256.Sum256([]byte{byte(i)})
		f.Add(digest[:])
		f.Add(append(make([]byte, i), 1))
		f.Add(bytes.Repeat([]byte{0xff}, i+1))
	}
	f.Fuzz(func(t *testing.T, seed []byte) {
		var encoded [32]byte
		copy(encoded[:], seed)
		z := must.Get(new(field.Element).SetBytes(encoded[:]))
		for range 2 {
			if got, want := invert(z), new(field.Element).Invert(z); got.Equal(want) != 1 {
				t.Errorf("1/%x: got %x, want %x", z.Bytes(), got.Bytes(), want.Bytes())
			}
			z.Negate(z)
		}
	})
}

func BenchmarkInvert(b *testing.B) {
	for name, invert := range map[string]func(*field.Element) field.Element{
		"steps":   invert,
		"library": func(z *field.Element) field.Element { return *z.Invert(z) },
	} {
		b.Run(name, func(b *testing.B) {
			z := new(field.Element).One()
			for b.Loop() {
				*z = invert(z.Add(z, new(field.Element).One()).Square(z))
			}
		})
	}
}
