package custody

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestRestingHeadsOutliveTheRemovalOfOneOfTheirKeys(t *testing.T) {
	simulate(t, 5, func(w *world) {
		private, public, _ := note.GenerateKey(rand.Reader, origin)
		second, both := must.Get(note.NewSigner(private)), w.signer.Config()
		both.Keys = []string{public}
		w.listLogs(both)
		heads := w.newHeads(20, strings.Repeat("x", keepSize/10))
		for i, h := range heads[:10] {
			line := must.Get(note.Sign(&note.Note{Text: string(h.Text())}, second))[len(h.Text())+1:]
			heads[i] = must.Get(w.Directory().Logs().Open(slices.Concat(h.Bytes(), line)))
		}
		if err := w.handIn(w.relay(first), heads); err != nil {
			w.t.Fatal(err)
		}
		w.crash(first)
		w.listLogs(w.signer.Config())
		w.fate = func(head.ID) (mixed, receipted bool) { return true, false }
		w.start(first)
		if time.Sleep(3 * epoch); w.inMemory() > 0 {
			w.t.Errorf("%d heads do not rest", w.inMemory())
		}
		w.start(first)
		time.Sleep(epoch)
		w.checkPendingAt(heads, first)
	})
}
