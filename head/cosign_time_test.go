package head_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

// A later time could pass that of a cosignature on a larger head.
func TestTheCosignatureForAnIrregularHeadsLogKeepsItsTime(t *testing.T) {
	h, cosigner := signer.Head(history.Tree(5), "a\tb"), head.NewCosigner("witness", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	line := cosigner.Cosign(h, time.Unix(1e9, 0))
	again := cosigner.ForItsLog(h, line)
	sig := must.Get(base64.StdEncoding.AppendDecode(nil, bytes.Fields(again)[2]))
	if seconds := binary.BigEndian.Uint64(sig[4:]); seconds != 1e9 || bytes.Equal(again, line) {
		t.Errorf("got %q, with the time %d", again, seconds)
	}
}
