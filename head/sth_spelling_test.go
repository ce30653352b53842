package head_test

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"testing"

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
	knownbug.Expect(t, "F8", err)
}
