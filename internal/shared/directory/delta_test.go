package directory

import (
	"bytes"
	"testing"
)

func FuzzDelta(f *testing.F) {
	f.Add([]byte("a\n\n[b]\nc\nc\n"), []byte("c\n[b]\n+d\n=1 1\nc\nc\n"))
	f.Add([]byte("a\n"), []byte("=1 1\n=0 2147483647\n"))
	f.Fuzz(func(t *testing.T, old, next []byte) {
		d := &Directory{short: tidy(append([]byte("signature\n"), old...))}
		if got, _ := d.Apply(next); len(got) > MaxSize+len(d.short)+len(next) {
			t.Fatalf("%d bytes of changes gave %d", len(next), len(got))
		}
		next = tidy(next)
		if got, err := d.Apply(delta(d.short, next)); err != nil || !bytes.Equal(tidy(got), next) {
			t.Fatalf("%q became %q: %v", next, got, err)
		}
	})
}
