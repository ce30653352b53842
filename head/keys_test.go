package head_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAHeadVerifiesUnderEachListedKeyThatSignedIt(t *testing.T) {
	both, sth := ctLog(ctKey, 3)
	ctOnly := must.Get(both.OpenSTH(sth))
	served := good + lastLine(string(ctOnly.Bytes()))
	h := must.Get(both.Open([]byte(served)))
	for _, key := range []string{signer.Config().Key, spki(ctKey)} {
		if _, err := must.Get(head.NewLogs([]head.LogConfig{{Origin: origin, Key: key}})).Open(h.Bytes()); err != nil {
			t.Errorf("under %s: %v", key, err)
		}
	}
	if again := must.Get(both.Open(h.Bytes())); h.ID() != ctOnly.ID() || !slices.Equal(again.Bytes(), h.Bytes()) {
		t.Errorf("the head has another identity, or %q is not stable", h.Bytes())
	}

	// The canonical text of a CT head is spelled anew, and then the other key has not signed it.
	odd := string(signer.SignText(strings.Replace(string(h.Text()), "\n42\n", "\n042\n", 1))) + lastLine(string(ctOnly.Bytes()))
	if got := must.Get(both.Open([]byte(odd))); !slices.Equal(got.Bytes(), ctOnly.Bytes()) {
		t.Errorf("got %q", got.Bytes())
	}
}

func TestASecondKeyMakesNoHeadTooLong(t *testing.T) {
	private, public, _ := note.GenerateKey(rand.NewChaCha8([32]byte{}), "next-key")
	config := signer.Config()
	config.Keys = []string{public}
	long := signer.Head(history.Tree(1), strings.Repeat("x", head.MaxSize-len(signer.Sign(history.Tree(1), "x"))))
	resigned := must.Get(note.Sign(&note.Note{Text: string(long.Text())}, must.Get(note.NewSigner(private))))
	if _, err := must.Get(head.NewLogs([]head.LogConfig{config})).Open(append(resigned, lastLine(string(long.Bytes()))...)); err != nil {
		t.Error(err)
	}
}

// The signature does not cover log_id. Google's library saves zeros there, and ignores what a log sends.
func TestACTHeadNeedsNoTrueLogID(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	want := must.Get(logs.OpenSTH(sth)).ID()
	for _, sth.LogID = range [][]byte{make([]byte, 32), slices.Repeat([]byte{7}, 32), {1}} {
		data := must.Get(json.Marshal(sth))
		for _, open := range []func([]byte) (head.Head, error){logs.OpenAny, logs.All()[0].OpenSTH} {
			if h, err := open(data); h.ID() != want {
				t.Errorf("with log_id %x: %v", sth.LogID, err)
			}
		}
	}
}
