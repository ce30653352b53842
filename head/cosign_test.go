package head_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestQuorum(t *testing.T) {
	a, aKey := headtest.NewCosigner("a")
	b, bKey := headtest.NewCosigner("b")
	outsider, _ := headtest.NewCosigner("c")
	q := must.Get(head.NewQuorum([]string{aKey, bKey}, 2))
	h, other, now := signer.Head(history.Tree(5)), signer.Head(history.Tree(6)), time.Unix(1e9, 0)
	byA, byB := a.Cosign(h, now), b.Cosign(h, now)

	if name, ok := q.Verify(h, byA); !ok || name != "a" {
		t.Errorf("Verify = %q, %v", name, ok)
	}
	if _, ok := q.Verify(h, slices.Insert(slices.Clone(byA), 20, '\n')); ok {
		t.Error("a line with a break in it passed")
	}
	if !q.Met(h, slices.Concat(h.Bytes(), byB, byA)) {
		t.Error("two members are no quorum of two")
	}
	for name, second := range map[string][]byte{
		"nobody":          nil,
		"the same member": a.Cosign(h, now.Add(time.Hour)),
		"an outsider":     outsider.Cosign(h, now),
		"another head":    b.Cosign(other, now),
		"another time":    []byte(editSignature(string(byB), func(b []byte) []byte { b[11]++; return b })),
	} {
		if q.Met(h, slices.Concat(h.Bytes(), byA, second)) {
			t.Errorf("%s completed the quorum", name)
		}
	}
}

func TestImpossibleQuorums(t *testing.T) {
	public := ed25519.PublicKey(ed25519.NewKeyFromSeed(make([]byte, 32))[32:])
	a, alias := head.CosignerKey("a", public), head.CosignerKey("alias", public)
	for _, keys := range [][]string{{a}, {a, a}, {a, alias}, {a, "junk"}, {a, signer.Config().Key}} {
		if _, err := head.NewQuorum(keys, 2); err == nil {
			t.Errorf("%q made a quorum of two", keys)
		}
	}
	if _, err := head.NewQuorum([]string{a}, 0); err == nil {
		t.Error("nobody made a quorum")
	}
}

func FuzzQuorum(f *testing.F) {
	a, key := headtest.NewCosigner("a")
	q, h := must.Get(head.NewQuorum([]string{key}, 1)), signer.Head(history.Tree(5))
	line := a.Cosign(h, time.Unix(1e9, 0))
	f.Add(line)
	f.Fuzz(func(t *testing.T, note []byte) {
		// The last characters of the base64 have spare bits.
		if q.Met(h, note) && !bytes.Contains(note, line[:len(line)-4]) {
			t.Fatalf("%q met the quorum", note)
		}
	})
}
