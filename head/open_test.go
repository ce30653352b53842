package head_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

const origin = "log.example/a"

var (
	signer  = headtest.NewSigner(origin)
	logs    = headtest.Logs(signer)
	history = headtest.NewHistory(70)
	good    = string(signer.Sign(history.Tree(42)))
)

func reasonOf(err error) string {
	if r, ok := errors.AsType[*head.Refusal](err); ok {
		return r.Reason
	}
	return fmt.Sprint(err)
}

func lastLine(note string) string { return note[strings.LastIndex(note, "— "):] }

// editSignature changes the decoded bytes of a note's last line, key ID included.
func editSignature(note string, edit func([]byte) []byte) string {
	at := strings.LastIndex(note, " ") + 1
	sig := must.Get(base64.StdEncoding.DecodeString(note[at:]))
	return note[:at] + base64.StdEncoding.EncodeToString(edit(sig)) + "\n"
}

func flipLastBit(b []byte) []byte { b[len(b)-1] ^= 1; return b }

func TestSpellingsAreOneHead(t *testing.T) {
	spareBits := []byte(good)
	spareBits[len(spareBits)-3]++
	postQuantum := "— witness.example " + strings.Repeat("A", 6400) + "\n"
	want := must.Get(logs.Open([]byte(good)))
	for name, spelling := range map[string]string{
		"as signed":              good,
		"CRLF":                   strings.ReplaceAll(good, "\n", "\r\n"),
		"byte-order mark":        "\ufeff" + good,
		"blank lines around":     "\n \n" + good + "\n\t\n",
		"no last newline":        strings.TrimSuffix(good, "\n"),
		"spare base64 bits":      string(spareBits),
		"repeated line":          good + strings.Repeat(lastLine(good), 50),
		"grease under own name":  good + "— " + origin + " AAAAAAAAAA==\n",
		"other line first":       strings.Replace(good, "\n\n", "\n\n— other AAAAAAAA\n", 1),
		"16 post-quantum others": good + strings.Repeat(postQuantum, 16),
	} {
		got, err := logs.Open([]byte(spelling))
		if err != nil || got.ID() != want.ID() || string(got.Bytes()) != good {
			t.Errorf("%s: got %q, %v", name, got.Bytes(), err)
		}
	}
	if tagged := signer.Head(want.Tree(), "tag"); tagged.ID() == want.ID() {
		t.Error("a signed extension line must make another head")
	}
}

func TestRefusals(t *testing.T) {
	root := history.Tree(42).Hash.String()
	manyBad := good
	for i := range 4 {
		manyBad += lastLine(editSignature(good, func(b []byte) []byte { b[10+i]++; return b }))
	}
	for _, c := range []struct{ name, raw, reason string }{
		{"empty", "", head.Malformed},
		{"no signature", strings.TrimSuffix(good, lastLine(good)), head.Malformed},
		{"two heads", good + good, head.Malformed},
		{"unsigned leading zero", strings.Replace(good, "\n42\n", "\n042\n", 1), head.BadSignature},
		{"negative size", strings.Replace(good, "\n42\n", "\n-42\n", 1), head.Malformed},
		{"short root", strings.Replace(good, root, root[:40], 1), head.Malformed},
		{"root of 33 bytes", strings.Replace(good, root, root[:43]+"A", 1), head.Malformed},
		{"size 2^62", string(signer.Sign(head.Tree{N: 1 << 62})), head.Malformed},
		{"size 0 with a root", string(signer.Sign(head.Tree{N: 0})), head.Malformed},
		{"control character", good + "— a\x1b AAAAAAAA\n", head.Malformed},
		{"not UTF-8", good + "— a\xff AAAAAAAA\n", head.Malformed},
		{"long text", string(signer.Sign(history.Tree(1), strings.Repeat("x", head.MaxSize))), head.Malformed},
		{"a megabyte of lines", good + strings.Repeat("— other AAAAAAAA\n", 60_000), head.Malformed},
		{"too many own lines", manyBad, head.Malformed},
		{"other log", string(headtest.NewSigner("other").Sign(history.Tree(1))), head.UnknownKey},
		{"other key ID", editSignature(good, func(b []byte) []byte { b[0]++; return b }), head.UnknownKey},
		{"other key name", strings.Replace(good, "— log", "— bog", 1), head.UnknownKey},
		{"changed size", strings.Replace(good, "\n42\n", "\n43\n", 1), head.BadSignature},
		{"changed signature", editSignature(good, flipLastBit), head.BadSignature},
		{"short signature", editSignature(good, func(b []byte) []byte { return b[:4] }), head.BadSignature},
		{"wrong sign", string(signer.SignAlmost(history.Tree(42))), head.BadSignature},
		{"good line, then wrong sign", good + lastLine(string(signer.SignAlmost(history.Tree(42)))), head.BadSignature},
		{"good line, then bad", good + lastLine(editSignature(good, flipLastBit)), head.BadSignature},
	} {
		h, err := logs.Open([]byte(c.raw))
		if reasonOf(err) != c.reason || !h.IsZero() || head.IsForged(err) != (c.reason != head.UnknownKey) {
			t.Errorf("%s: got %v, want %s", c.name, err, c.reason)
		}
	}
}

func TestHeadKeepsNoReferenceToItsInput(t *testing.T) {
	raw := []byte(good)
	h := must.Get(logs.Open(raw))
	clear(raw)
	if string(h.Bytes()) != good || !strings.HasPrefix(good, string(h.Text())+"\n—") {
		t.Errorf("got %q", h.Bytes())
	}
}

func TestRotatedKeySignsTheSameHead(t *testing.T) {
	private, public, _ := note.GenerateKey(rand.NewChaCha8([32]byte{}), "next-key")
	config := signer.Config()
	config.Keys = []string{public}
	both := must.Get(head.NewLogs([]head.LogConfig{config}))
	old := must.Get(both.Open([]byte(good)))
	resigned := must.Get(note.Sign(&note.Note{Text: string(old.Text())}, must.Get(note.NewSigner(private))))
	if h := must.Get(both.Open(resigned)); h.ID() != old.ID() {
		t.Error("another key made another head")
	}
	if h := must.Get(both.Open(append(resigned, lastLine(good)...))); string(h.Bytes()) != good+lastLine(string(resigned)) {
		t.Errorf("with both lines, got %q, want the first key's first", h.Bytes())
	}
}

func TestTimestampLine(t *testing.T) {
	when := time.Unix(1692792874, 0)
	for _, n := range []int64{when.Unix(), when.UnixMilli(), when.UnixMicro(), when.UnixNano()} {
		if got, ok := signer.Head(history.Tree(1), "other", fmt.Sprint("Timestamp: ", n)).Timestamp(); !ok || !got.Equal(when) {
			t.Errorf("%d: got %v", n, got)
		}
	}
	if _, ok := signer.Head(history.Tree(1), "Timestamp: soon").Timestamp(); ok {
		t.Error("a timestamp that is no number was read")
	}
}

// FuzzOpen holds Open to a second implementation, which uses crypto/ed25519.
func FuzzOpen(f *testing.F) {
	f.Add([]byte(good))
	f.Add(signer.Sign(history.Tree(0), "Timestamp: 1", "— like a signature"))
	verifiers := note.VerifierList(must.Get(note.NewVerifier(signer.Config().Key)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		h, err := logs.OpenAny(raw)
		if err != nil {
			if _, ok := errors.AsType[*head.Refusal](err); !ok {
				t.Fatalf("%v is no refusal", err)
			}
			return
		}
		if n, err := note.Open(h.Bytes(), verifiers); err != nil || n.Text != string(h.Text()) || len(n.UnverifiedSigs) > 0 {
			t.Fatalf("package note disagrees about %q: %v", h.Bytes(), err)
		}
		if again, err := logs.Open(h.Bytes()); err != nil || !bytes.Equal(again.Bytes(), h.Bytes()) {
			t.Fatalf("the canonical form is not stable: %v", err)
		}
	})
}

func BenchmarkOpen(b *testing.B) {
	b.Run("floor-crypto-ed25519", func(b *testing.B) {
		key, text := ed25519.NewKeyFromSeed(make([]byte, 32)), []byte(good[:64])
		sig := ed25519.Sign(key, text)
		for b.Loop() {
			ed25519.Verify(ed25519.PublicKey(key[32:]), text, sig)
		}
	})
	for kind, file := range map[string]string{
		"note-ed25519": "armory/armory-drive-prod-2-1.checkpoint",
		"note-ecdsa":   "android/pixel-611.checkpoint",
		"ct-ecdsa":     "ct-sth/google-pilot-3721782.json",
		"ct-rsa":       "ct-sth/venafi-90161.json",
	} {
		b.Run(kind, func(b *testing.B) {
			logs := headtest.RealLogs(b)
			raw := headtest.OpenReal(b, logs, file).Bytes()
			b.ReportAllocs()
			for b.Loop() {
				must.Get(logs.Open(raw))
			}
		})
	}
}
