package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAStrippedSignatureKeepsNoForkFromClientsThatPinItsKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		config := signer.Config()
		second := headtest.NewCosigningLog(config.Origin, config.Origin)
		config.Keys = []string{second.Ed25519Key}
		both := must.Get(head.NewLogs([]head.LogConfig{config}))
		pinned := must.Get(head.NewLogs([]head.LogConfig{{Origin: config.Origin, Key: second.Ed25519Key}}))
		side := func(root byte, isWhole bool) head.Head {
			tree := head.Tree{N: 7, Hash: head.Hash{root}}
			note := signer.Sign(tree)
			if _, line, _ := second.Sign(tree, time.Now()); isWhole {
				note = append(note, line...)
			}
			return must.Get(both.Open(note))
		}
		isTold := func(pieces ...Piece) bool {
			r := &relay{cluster: hosttest.New(t, 3, 1, config)}
			r.restart()
			r.KeepEvidence(pieces)
			return slices.ContainsFunc(r.briefForks(both.All()[0].ID()), func(f Fork) bool {
				_, err := evidence.Parse(pinned, f.JSON)
				return err == nil
			})
		}
		whole := pieceOf(side(1, true), side(2, true))
		if !isTold(whole) {
			t.Fatal("a piece with all its signatures does not reach the client")
		}
		var symptom error
		if !isTold(pieceOf(side(1, false), side(2, true)), whole) {
			symptom = errors.New("only the stripped piece, which came first, is given out")
		}
		knownbug.Expect(t, "K808", symptom)
	})
}
