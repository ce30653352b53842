package head_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

// wantTravels checks that h is plain text, survives a hand-in, and has no line that earlier releases take for its log's.
func wantTravels(t *testing.T, logs *head.Logs, h head.Head, regular []byte) {
	t.Helper()
	if !utf8.Valid(h.Bytes()) || bytes.ContainsFunc(h.Bytes(), func(r rune) bool { return r != '\n' && unicode.IsControl(r) }) {
		t.Errorf("%q is not plain text", h.Bytes())
	}
	pieces := split(good + string(head.InSeries(h.Bytes())) + good)
	if again, err := logs.Open([]byte(pieces[1])); err != nil || again.ID() != h.ID() || !bytes.Equal(again.Bytes(), h.Bytes()) {
		t.Errorf("%q came back as %q, %v", h.Bytes(), again.Bytes(), err)
	}
	keyID := func(note []byte) string { return strings.Fields(lastLine(string(note)))[2][:5] }
	if keyID(h.Bytes()) == keyID(regular) {
		t.Errorf("earlier releases would take %q for a forgery", h.Bytes())
	}
}

// Google's library takes every hash that TLS has a number for.
func TestACTHeadSignedWithAnotherHashIsTaken(t *testing.T) {
	for algorithm, key := range map[byte]crypto.Signer{3: ctKey, 1: must.Get(rsa.GenerateKey(rand.Reader, 2048))} {
		logs, sth := ctLog(key, algorithm)
		regular := must.Get(logs.OpenSTH(sth))
		ids := []head.ID{regular.ID()}
		sth.Root = slices.Repeat([]byte{1}, len(sth.Root))
		ids = append(ids, must.Get(logs.OpenSTH(headtest.WithHash(sth, key, 4))).ID())
		for _, hash := range []byte{3, 5, 6} {
			signed := headtest.WithHash(sth, key, hash)
			h, err := logs.OpenSTH(signed)
			if err != nil || slices.Contains(ids, h.ID()) {
				t.Fatalf("hash %d: %v, or the identity of a twin", hash, err)
			}
			ids = append(ids, h.ID())
			wantTravels(t, logs, h, regular.Bytes())
			wantEvidence(t, logs, h)
			if back, _ := h.STH(); must.Get(logs.OpenSTH(back)).ID() != h.ID() {
				t.Errorf("hash %d: the JSON form is another head", hash)
			}
			signed.Signature[0] = 4
			if _, err := logs.OpenSTH(signed); reasonOf(err) != head.BadSignature {
				t.Errorf("hash %d under the number of SHA-256: %v", hash, err)
			}
		}
	}
}

func TestACTHeadSignedWithABrokenHashIsTaken(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	for _, hash := range []byte{1, 2} {
		_, err := logs.OpenSTH(headtest.WithHash(sth, ctKey, hash))
		if err != nil && reasonOf(err) != head.BadSignature {
			t.Fatal(err)
		}
		knownbug.Expect(t, "F8", err)
	}
}

// Rekor's library takes these heads.
func TestAHeadWithASignedTabIsTaken(t *testing.T) {
	for _, extensions := range []string{"Timestamp:\t1\n", "\t\n", "\n\t\n\n", "a\r\n", "\r\n\n", "\x00\x1b[2J\n", "\xff\n"} {
		logs, text, sign := rekorLog(extensions)
		for _, text := range []string{text, strings.Replace(text, "=\n", "\r=\n", 1)} {
			h, err := logs.OpenHeld([]byte(text + "\n— rekor.example " + sign(text) + "\n"))
			if err != nil || h.Tree() != history.Tree(5) {
				t.Fatalf("%q: %v", text, err)
			}
			wantTravels(t, logs, h, []byte("\n— rekor.example "+sign(text)+"\n"))
		}
	}
}

func TestAnIrregularTextIsEvidenceOnlyOfWhatWasSigned(t *testing.T) {
	quick := logs.WithVerifier(func(key ed25519.PublicKey) func(_, _ []byte) bool {
		return func(message, sig []byte) bool { return ed25519.Verify(key, message, sig) }
	})
	text := forked + "a\tb\n"
	h := must.Get(quick.Open(signer.SignText(text)))
	wantEvidence(t, quick, h)
	wrap := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	for _, edit := range [][2]string{
		{"\n42\n", "\n43\n"}, {"\n42\n", "\n042\n"}, {head.Hash{1}.String(), head.Hash{2}.String()},
		{wrap(text), wrap(forked + "a\tc\n")}, {wrap(text), wrap(text) + "\nmark"}, {wrap(text) + "\n", ""},
	} {
		edited := strings.Replace(string(h.Bytes()), edit[0], edit[1], 1)
		if _, err := logs.OpenHeld([]byte(edited)); reasonOf(err) != head.BadSignature {
			t.Errorf("%q: %v", edited, err)
		}
	}
}

func TestAnOutsizedHeadOpensAsRelaysOpenHeads(t *testing.T) {
	long := headtest.NewSigner("long.example")
	note := long.Sign(head.Tree{N: 5}, strings.Repeat("x", head.MaxSize))
	must.Get(headtest.Logs(long).WithOutsized().Open(note))
	_, refusal := headtest.Logs(long).Open(note)
	knownbug.Expect(t, "K188", refusal)
}
