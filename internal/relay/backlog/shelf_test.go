package backlog

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAHeadFromTheDiskIsVerifiedAgainOnlyIfItsLogsKeysChanged(t *testing.T) {
	_, other, err := note.GenerateKey(rand.Reader, busy.Config().Origin)
	must.Do(err)
	for name, c := range map[string]struct {
		keys   []string
		checks int
		kept   bool
	}{
		"the same key":   {[]string{busy.Config().Key}, 0, true},
		"one more key":   {[]string{busy.Config().Key, other}, 1, true},
		"a replaced key": {[]string{other}, 0, false},
	} {
		config, checks := busy.Config(), 0
		config.Key, config.Keys = c.keys[0], c.keys[1:]
		later := must.Get(head.NewLogs([]head.LogConfig{config})).WithVerifier(func(key ed25519.PublicKey) func(message, sig []byte) bool {
			return func(message, sig []byte) bool {
				checks++
				return ed25519.Verify(key, message, sig)
			}
		})
		b, h := Open(kv.NewMemory(), prefix, 1<<20, 0), busy.Head(head.Tree{N: 1})
		b.Add(1, []Entry{{Head: h}}, now)
		b.Release(now, now)
		if turn, _ := b.Next(false, anyLog, later); checks != c.checks || turn.Head.IsZero() == c.kept || c.kept && turn.Head.ID() != h.ID() {
			t.Errorf("%s: got %v after %d checks", name, turn.Head, checks)
		}
	}
}
