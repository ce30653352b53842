package mix

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAHeadOfARemovedKeyIsNotPassedOnAndHidesNoOtherCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 5, 1)
		private, public, err := note.GenerateKey(rand.Reader, n.log.signer.Config().Origin)
		must.Do(err)
		list := func(keys ...string) {
			d := n.Amend(func(spec *directory.Spec) {
				spec.Logs = []head.LogConfig{n.log.signer.Config()}
				spec.Logs[0].Keys = keys
			})
			for _, env := range n.envs {
				must.Do(env.Directory.Offer(d.Bytes()))
			}
		}
		list(public)
		good := n.log.head(1)
		text, _, _ := bytes.Cut(good.Bytes(), []byte("\n\n"))
		stale := must.Get(n.Directory().Logs().Open(must.Get(note.Sign(&note.Note{Text: string(text) + "\n"}, must.Get(note.NewSigner(private))))))
		n.mixes[0].HandIn(address(0), []Entry{{Head: stale}})
		list()
		n.mixes[0].Add([]head.Head{stale})
		n.mixes[0].HandIn(address(0), []Entry{{Head: good}})
		n.crowdAt(0, 1)
		n.wantReceipts(5*time.Second, []head.Head{good})

		list(public)
		n.mixes[0].HandIn(address(0), []Entry{{Head: stale}})
		list()
		time.Sleep(time.Second)
		if used := n.mixes[0].Bytes(); used != 0 {
			t.Errorf("the backlog still holds %d bytes", used)
		}
	})
}
