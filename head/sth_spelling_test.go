package head_test

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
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

func TestACTHeadSignedWithAnotherHashIsTaken(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	signed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{0, 1}, sth.Timestamp), sth.TreeSize)
	digest := sha512.Sum512(append(signed, sth.Root...))
	sth.Signature = digitallySigned(3, must.Get(ctKey.Sign(rand.Reader, digest[:], crypto.SHA512)))
	sth.Signature[0] = 6
	_, err := logs.OpenSTH(sth)
	if refusal, ok := errors.AsType[*head.Refusal](err); err != nil && (!ok || refusal.Reason != head.BadSignature) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "F8", err)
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
