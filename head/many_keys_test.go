package head_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestANoteMayHaveSixteenSignaturesOfListedKeys(t *testing.T) {
	config, text, lines := headtest.SignedByMany(origin, history.Tree(42), 16)
	logs := must.Get(head.NewLogs([]head.LogConfig{config}))
	open := func(lines ...string) (head.Head, error) {
		return logs.Open([]byte(text + "\n" + strings.Join(lines, "")))
	}
	h, err := open(lines...)
	if err != nil || bytes.Count(h.Bytes(), []byte("— ")) != 4 {
		t.Fatalf("got %q, %v; want four lines, which released clients take", h.Bytes(), err)
	}
	slices.Reverse(lines)
	if reversed := must.Get(open(lines...)); !bytes.Equal(reversed.Bytes(), h.Bytes()) {
		t.Errorf("the order of the lines marks the head: %q", reversed.Bytes())
	}
	for i, line := range lines {
		if _, err := open(slices.Replace(slices.Clone(lines), i, i+1, editSignature(line, flipLastBit))...); reasonOf(err) != head.BadSignature {
			t.Errorf("with line %d forged: %v", i, err)
		}
	}
	full := must.Get(open(lines[:4]...))
	if joined := logs.Join(full, must.Get(open(lines[4:]...))); !bytes.Equal(joined.Bytes(), full.Bytes()) {
		t.Errorf("joining has taken lines from a head: %q", joined.Bytes())
	}
}

func TestMadeUpLinesBuyOneSignatureCheck(t *testing.T) {
	config, text, lines := headtest.SignedByMany(origin, history.Tree(42), 16)
	checks := 0
	logs := must.Get(head.NewLogs([]head.LogConfig{config})).WithVerifier(func(public ed25519.PublicKey) func(message, sig []byte) bool {
		return func(message, sig []byte) bool {
			checks++
			return ed25519.Verify(public, message, sig)
		}
	})
	var forged, repeated string
	for i, line := range lines {
		forged += editSignature(line, flipLastBit)
		repeated += editSignature(lines[0], func(b []byte) []byte { b[10+i]++; return b })
	}
	for unsigned, want := range map[string]int{forged: 1, repeated: 0} {
		checks = 0
		if _, err := logs.Open([]byte(text + "\n" + unsigned)); err == nil || checks != want {
			t.Errorf("got %v after %d checks, want a refusal after %d", err, checks, want)
		}
	}
}
