package head_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/vouched"
)

func TestNoOrderOfKeysOrLinesChangesAHead(t *testing.T) {
	tree, random := head.Tree{N: 5}, rand.New(rand.NewPCG(1, 2))
	plain := headtest.NewSigner("log.example")
	keys, lines := []string{plain.Config().Key}, []string{lastLine(string(plain.Sign(tree, "extension")))}
	text := string(plain.Head(tree, "extension").Text()) + "\n"
	for i, name := range []string{"log.example", "log"} {
		log := headtest.NewCosigningLog("log.example", name)
		_, ed25519, mldsa := log.Sign(tree, time.Unix(int64(1+i), 0), "extension")
		keys, lines = append(keys, log.Ed25519Key, log.MLDSAKey), append(lines, ed25519, mldsa)
	}
	shuffle := func(s []string) { random.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] }) }
	for range 20 {
		shuffle(lines)
		signed := lines[:2+random.IntN(3)]
		var first head.Head
		for range 6 {
			shuffle(keys)
			shuffle(signed)
			logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: "log.example", Key: keys[0], Keys: keys[1:]}}))
			raw := []byte(text + strings.Join(signed, ""))
			h := must.Get(logs.Open(raw))
			if first.IsZero() {
				first = h
			}
			if id, _ := logs.Identify(vouched.For(raw)); id != h.ID() || h.ID() != first.ID() || string(h.Bytes()) != string(first.Bytes()) {
				t.Fatalf("one checkpoint is both %.200q and %.200q", first.Bytes(), h.Bytes())
			}
		}
	}
}

func TestACosignatureCoversExtensionLinesThatAnyKeyHasSigned(t *testing.T) {
	plain := headtest.NewSigner(latticeLog.Origin)
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: latticeLog.Origin, Key: latticeLog.MLDSAKey, Keys: []string{plain.Config().Key}}}))
	sent, now := plain.Head(head.Tree{N: 5}, "extension"), time.Unix(1, 0)
	_, _, mldsa := latticeLog.Sign(sent.Tree(), now)
	witness, _ := headtest.NewCosigner("witness.example")
	if h := must.Get(logs.Open([]byte(string(sent.Bytes()) + mldsa))); string(witness.Cosign(h, now)) != string(witness.Cosign(sent, now)) {
		t.Errorf("the witness signs %q, and was sent %q", h.Text(), sent.Text())
	}
}
