package head_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestASigsumAnswerWithTwoHeadsIsRefused(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	logs := must.Get(head.NewLogs([]head.LogConfig{signer.Config()}))
	answer := func(tree head.Tree) string {
		words := strings.Fields(string(signer.Sign(tree)))
		signature := must.Get(base64.StdEncoding.DecodeString(words[len(words)-1]))[4:]
		return fmt.Sprintf("size=%d\nroot_hash=%x\nsignature=%x\ncosignature=1\ncosignature=2\n", tree.N, tree.Hash[:], signature)
	}
	log := must.Get(logs.Open(signer.Sign(head.Tree{N: 5}))).Log()
	fork, public := answer(head.Tree{N: 5, Hash: head.Hash{1}}), answer(head.Tree{N: 5})
	if _, err := log.OpenSigsum([]byte(fork)); err != nil {
		t.Fatal(err)
	}
	if h, err := log.OpenSigsum([]byte(fork + public)); err == nil {
		t.Errorf("one of two heads is taken in silence: %v", h)
	}
}
