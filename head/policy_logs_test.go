package head_test

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func throughAPolicy(t *testing.T, configs ...head.LogConfig) (read *head.Logs, leftOut []string) {
	t.Helper()
	_, witness := headtest.NewCosigner("witness")
	text, leftOut := head.FormatPolicy(must.Get(head.NewLogs(configs)), []head.Witness{{Key: witness}}, 1)
	read, err := head.NewLogs(must.Get(head.ParsePolicy("p", text)).Logs)
	if err != nil {
		t.Fatal(err)
	}
	return read, leftOut
}

func TestAPolicyTrustsNoDistrustedLog(t *testing.T) {
	distrusted, retired := signer.Config(), headtest.NewSigner("retired.example").Config()
	distrusted.Distrusted, retired.Retired = true, true
	read, leftOut := throughAPolicy(t, distrusted, retired)
	if _, err := read.Open([]byte(good)); err == nil || len(read.All()) != 1 || !slices.Equal(leftOut, []string{distrusted.Origin}) {
		t.Errorf("its head gives %v, and %q are left out", err, leftOut)
	}
}

func TestAPolicyTakesAHeadUnderEachKeyOfItsLog(t *testing.T) {
	config, timed := signer.Config(), headtest.NewCosigningLog(origin, origin)
	config.Keys = []string{timed.Ed25519Key, timed.MLDSAKey}
	read, leftOut := throughAPolicy(t, config)
	text, ed25519, mldsa := timed.Sign(head.Tree{N: 5}, time.Unix(1, 0))
	for _, note := range []string{good, text + ed25519, text + mldsa} {
		if _, err := read.Open([]byte(note)); err != nil || leftOut != nil {
			t.Errorf("%.100q: %v, and %q are left out", note, err, leftOut)
		}
	}
	config.Keys = []string{headtest.NewSigner("another-name").Config().Key}
	if _, leftOut = throughAPolicy(t, config); len(leftOut) != 1 {
		t.Error("a key was left out in silence")
	}
}

func TestAPolicyTakesAllThatABareKeySigns(t *testing.T) {
	ct, sth := ctLog(ctKey, 3)
	read, leftOut := throughAPolicy(t, head.LogConfig{Origin: origin, Key: spki(ctKey)})
	h := must.Get(ct.OpenSTH(sth))
	for _, note := range [][]byte{h.Bytes(), asECDSANote(h)} {
		if _, err := read.Open(note); err != nil || leftOut != nil {
			t.Errorf("%q: %v, and %q are left out", note, err, leftOut)
		}
	}
}

func asECDSANote(h head.Head) []byte {
	digest, id := sha256.Sum256(h.Text()), sha256.Sum256(must.Get(base64.StdEncoding.DecodeString(spki(ctKey))))
	signature := slices.Concat(id[:4], must.Get(ecdsa.SignASN1(rand.Reader, ctKey, digest[:])))
	return fmt.Appendf(nil, "%s\n— %s %s\n", h.Text(), origin, base64.StdEncoding.EncodeToString(signature))
}

// Other programs take a policy's key for its one type.
func TestAPolicysLineAloneVerifiesTheNotesOfABareKey(t *testing.T) {
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: origin, Key: spki(ctKey)}}))
	note := asECDSANote(signer.Head(head.Tree{N: 5}))
	must.Get(logs.Open(note))
	policy, _ := head.FormatPolicy(logs, nil, 0)
	_, err := must.Get(head.NewLogs([]head.LogConfig{{Origin: origin, Key: strings.Fields(string(policy))[1]}})).Open(note)
	knownbug.Expect(t, "K271", err)
}

func TestAWitnessInHexCountsOnceUnderAnyLabel(t *testing.T) {
	h := signer.Head(head.Tree{N: 5})
	var policy string
	var lines [][]byte
	for _, name := range []string{"a", "b"} {
		cosigner, vkey := headtest.NewCosigner(name)
		policy += fmt.Sprintf("witness label+%s %x\n", name, must.Get(base64.StdEncoding.DecodeString(strings.SplitN(vkey, "+", 3)[2]))[1:])
		lines = append(lines, cosigner.Cosign(h, time.Unix(1, 0)))
	}
	quorum := must.Get(must.Get(head.ParsePolicy("p", []byte(policy+"group g all label+a label+b\nquorum g\n"))).Quorum())
	if !quorum.Met(h, slices.Concat(lines...)) || quorum.Met(h, slices.Concat(lines[0], lines[0])) {
		t.Error("the quorum must take both witnesses, and not one twice")
	}
}
