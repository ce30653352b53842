package head_test

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

// Google's CT library takes both of these signatures.
func TestBytesAfterACTHeadsSignatureHideNoHead(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	want, der := must.Get(logs.OpenSTH(sth)), sth.Signature[4:]
	inside := append(slices.Clone(der), 5, 0)
	inside[1] += 2
	for _, padded := range [][]byte{append(slices.Clone(der), 0), inside} {
		sth.Signature = digitallySigned(3, padded)
		if got, err := logs.OpenSTH(sth); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("got %q, %v", got.Bytes(), err)
		}
	}
}

// Rekor's library ignores the name in a signature line, and nothing signs it.
func TestAHeldRekorHeadMayHaveAnyKeyName(t *testing.T) {
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: "rekor.example - 1", Key: spki(ctKey)}}))
	text := fmt.Sprintf("rekor.example - 1\n5\n%s\n", history.Tree(5).Hash)
	digest, id := sha256.Sum256([]byte(text)), sha256.Sum256(must.Get(base64.StdEncoding.DecodeString(spki(ctKey))))
	signature := base64.StdEncoding.EncodeToString(append(id[:4], must.Get(ctKey.Sign(rand.Reader, digest[:], crypto.SHA256))...))
	want := must.Get(logs.Open([]byte(text + "\n— rekor.example " + signature + "\n")))
	if got, err := logs.OpenHeld([]byte(text + "\n— Rekor.example " + signature + "\n")); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("got %q, %v", got.Bytes(), err)
	}
}

// rekorLog returns a log, the text of its head with some extensions, and a signer of lines' last words.
func rekorLog(extensions string) (logs *head.Logs, text string, sign func(string) string) {
	logs = must.Get(head.NewLogs([]head.LogConfig{{Origin: "rekor.example - 1", Key: spki(ctKey)}}))
	return logs, fmt.Sprintf("rekor.example - 1\n5\n%s\n%s", history.Tree(5).Hash, extensions), func(text string) string {
		digest, id := sha256.Sum256([]byte(text)), sha256.Sum256(must.Get(base64.StdEncoding.DecodeString(spki(ctKey))))
		return base64.StdEncoding.EncodeToString(append(id[:4], must.Get(ctKey.Sign(rand.Reader, digest[:], crypto.SHA256))...))
	}
}

func TestNothingAroundASignatureHidesAHeldHead(t *testing.T) {
	logs, text, sign := rekorLog("")
	word, junk := sign(text), sign("other")
	want := must.Get(logs.Open([]byte(text + "\n— rekor.example " + word + "\n")))
	for _, lines := range []string{
		"— rekor.example  " + word, "— rekor.example\t" + word, "—\trekor.example " + word, "—\u00a0\xff\x00\u3000" + word + " ",
		"— x " + junk + "\n— rekor.example " + word + "\n— rekor.example " + junk,
		"— rekor.example " + junk + "\n— x AAAA" + word[4:],
	} {
		if got, err := logs.OpenHeld([]byte(text + "\n" + lines + "\n")); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("%q: got %q, %v", lines, got.Bytes(), err)
		}
	}
}

func FuzzOnlyASignatureOpensAHeldHead(f *testing.F) {
	logs, text, sign := rekorLog("")
	f.Add("\n—\tx " + sign("other") + "\n")
	f.Fuzz(func(t *testing.T, rest string) {
		if h, err := logs.OpenHeld([]byte(text + rest)); err == nil {
			t.Errorf("opened %q", h.Bytes())
		}
	})
}
