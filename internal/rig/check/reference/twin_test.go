package reference_test

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/rig/check/reference"
)

func TestATwinVerifiesAndHasItsLinesNameAndTime(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	cosigner := func(name, seed string) *head.Cosigner {
		return head.NewCosigner(name, ed25519.NewKeyFromSeed([]byte(strings.Repeat(seed, ed25519.SeedSize))))
	}
	lines := func(by *head.Cosigner, size, seconds int64) []string {
		h := signer.Head(head.Tree{N: size})
		return strings.Split(string(by.WithMLDSA(h, by.Cosign(h, time.Unix(seconds, 0)))), "\n")
	}
	auditor, other := cosigner("auditor", "a"), cosigner("other", "a")
	h, own := reference.Head{Tree: reference.Tree{Origin: "log.example", Size: 5}}, lines(auditor, 5, 1)
	keys := []string{other.MLDSAKey(), auditor.MLDSAKey()}
	if !h.IsMLDSATwin(own[0], own[1], keys) {
		t.Error("the twin is refused")
	}
	for what, second := range map[string]string{
		"another name": lines(other, 5, 1)[1],
		"another time": lines(auditor, 5, 2)[1],
		"another head": lines(auditor, 6, 1)[1],
		"another key":  lines(cosigner("auditor", "b"), 5, 1)[1],
		"a byte more":  own[1] + "AAAA",
		"a repeat":     own[0],
		"no signature": "mark",
	} {
		if h.IsMLDSATwin(own[0], second, keys) {
			t.Errorf("%s passes", what)
		}
	}
}
