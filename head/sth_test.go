package head_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

const ctMillis = 1488320541206

var ctKey = must.Get(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{1}, 32)))

func spki(key crypto.Signer) string {
	return base64.StdEncoding.EncodeToString(must.Get(x509.MarshalPKIXPublicKey(key.Public())))
}

// ctLog returns a log with a CT key, and its head of the same tree as good.
func ctLog(key crypto.Signer, algorithm byte) (*head.Logs, head.STH) {
	tree := history.Tree(42)
	signed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{0, 1}, ctMillis), 42)
	digest := sha256.Sum256(append(signed, tree.Hash[:]...))
	logID := sha256.Sum256(must.Get(x509.MarshalPKIXPublicKey(key.Public())))
	sth := head.STH{TreeSize: 42, Timestamp: ctMillis, Root: tree.Hash[:], LogID: logID[:]}
	sth.Signature = digitallySigned(algorithm, must.Get(key.Sign(rand.Reader, digest[:], crypto.SHA256)))
	return must.Get(head.NewLogs([]head.LogConfig{{Origin: origin, Key: signer.Config().Key, Keys: []string{spki(key)}}})), sth
}

func digitallySigned(algorithm byte, sig []byte) []byte {
	return append([]byte{4, algorithm, byte(len(sig) >> 8), byte(len(sig))}, sig...)
}

func TestCTHeadIsOneHeadInEveryForm(t *testing.T) {
	for algorithm, key := range map[byte]crypto.Signer{3: ctKey, 1: must.Get(rsa.GenerateKey(rand.Reader, 2048))} {
		logs, sth := ctLog(key, algorithm)
		h := must.Get(logs.OpenSTH(sth))
		back, _ := h.STH()
		anonymous := sth
		anonymous.LogID = nil
		_, signedAgain := ctLog(key, algorithm)
		for name, other := range map[string]head.Head{
			"checkpoint":        must.Get(logs.Open(h.Bytes())),
			"with a note line":  must.Get(logs.Open([]byte(good + lastLine(string(h.Bytes()))))),
			"JSON again":        must.Get(logs.OpenSTH(back)),
			"get-sth":           must.Get(logs.All()[0].OpenSTH(must.Get(json.Marshal(anonymous)))),
			"file with no name": must.Get(logs.OpenAny(must.Get(json.Marshal(anonymous)))),
			"signed again":      must.Get(logs.OpenSTH(signedAgain)),
		} {
			if when, _ := other.Timestamp(); other.ID() != h.ID() || when.UnixMilli() != ctMillis {
				t.Errorf("algorithm %d, %s: another head, signed at %v", algorithm, name, when)
			}
		}
	}
}

func TestFlippedECDSASignatureHasTheSameBytes(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	want := must.Get(logs.OpenSTH(sth))
	var pair struct{ R, S *big.Int }
	must.Get(asn1.Unmarshal(sth.Signature[4:], &pair))
	pair.S.Sub(ctKey.Params().N, pair.S)
	sth.Signature = digitallySigned(3, must.Get(asn1.Marshal(pair)))
	if got := must.Get(logs.OpenSTH(sth)); !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("got %q, want %q", got.Bytes(), want.Bytes())
	}
}

func TestCTRefusals(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	checkpoint := string(must.Get(logs.OpenSTH(sth)).Bytes())
	forged := []string{
		strings.Replace(checkpoint, "\n\n", "\nunsigned tag\n\n", 1),
		editSignature(checkpoint, func(b []byte) []byte { return append(b, 0) }),
	}
	for n := 4; n < 20; n++ {
		forged = append(forged,
			editSignature(checkpoint, func(b []byte) []byte { return b[:n] }),
			editSignature(checkpoint, func(b []byte) []byte { b[n]++; return b }))
	}
	for _, raw := range forged {
		if _, err := logs.Open([]byte(raw)); reasonOf(err) != head.BadSignature {
			t.Errorf("%q: got %v", raw, err)
		}
	}
	for i, c := range []struct {
		edit   func(*head.STH)
		reason string
	}{
		{func(s *head.STH) { s.Version = 1 }, head.Malformed},
		{func(s *head.STH) { s.Root = s.Root[:31] }, head.Malformed},
		{func(s *head.STH) { s.TreeSize = 1 << 63 }, head.Malformed},
		{func(s *head.STH) { s.TreeSize = 0 }, head.Malformed},
		{func(s *head.STH) { s.LogID = nil }, head.Malformed},
		{func(s *head.STH) { s.LogID = flipLastBit(slices.Clone(s.LogID)) }, head.UnknownKey},
		{func(s *head.STH) { s.Timestamp++ }, head.BadSignature},
	} {
		edited := sth
		c.edit(&edited)
		if _, err := logs.OpenSTH(edited); reasonOf(err) != c.reason {
			t.Errorf("case %d: got %v, want %s", i, err, c.reason)
		}
	}
}

func TestBrokenJSONIsNamedAsSuch(t *testing.T) {
	for text, want := range map[string]string{`{"tree_size": 1,}`: "valid JSON", `{"tree_size": "1"}`: "tree_size has", " \n": "empty"} {
		if _, err := logs.OpenAny([]byte(text)); reasonOf(err) != head.Malformed || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func FuzzCT(f *testing.F) {
	logs, sth := ctLog(ctKey, 3)
	want := must.Get(logs.OpenSTH(sth))
	f.Add(want.Bytes())
	f.Add(must.Get(json.Marshal(sth)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if h, err := logs.OpenAny(raw); err == nil && h.ID() != want.ID() {
			t.Fatalf("%q is a head that the log never signed", raw)
		}
	})
}
