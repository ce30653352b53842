package entry

import (
	"errors"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A head's identity follows its CT signature, which a node with another directory may not know.
func TestAHeadNamedByAnUnknownKeyIsNoForgery(t *testing.T) {
	ct, signer := simlog.New(simlog.Config{Origin: "log.example", API: simlog.StaticCT, Size: 9}), headtest.NewSigner("log.example")
	both := must.Get(head.NewLogs([]head.LogConfig{{Origin: ct.Origin(), Key: ct.Key(), Keys: []string{signer.Config().Key}}}))
	ctOnly := must.Get(both.Open(ct.Head().Note))
	plain := signer.Head(ctOnly.Tree())
	h := must.Get(both.Open(slices.Concat(plain.Bytes(), ctOnly.Bytes()[len(ctOnly.Text())+1:])))
	if got, _, err := Open(headtest.Logs(signer), feed.Entry{Key: HeadKey(h), Body: Encode(h, nil)}); got.ID() != plain.ID() {
		t.Errorf("got %v", err)
	}
	if _, _, err := Open(headtest.Logs(signer), feed.Entry{Key: HeadKey(h), Body: Encode(plain, nil)}); !errors.Is(err, ErrWrongKey) {
		t.Errorf("under another head's key: %v", err)
	}
}

func TestPaddingMakesNoMisnamedEntryInnocent(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	h, rival, other := signer.Head(head.Tree{N: 9}), signer.Head(head.Tree{N: 9, Hash: head.Hash{1}}), signer.Head(head.Tree{N: 10})
	for name, forged := range map[string]struct {
		as      head.Head
		padding string
	}{
		"a blank line, under a rival's key":           {rival, "\n"},
		"a stranger's line, under another size's key": {other, "\u2014 stranger AAAAAAAA\n"},
	} {
		body := peer.Encode(Body{Checkpoint: slices.Concat(h.Bytes(), []byte(forged.padding))})
		if _, _, err := Open(headtest.Logs(signer), feed.Entry{Key: HeadKey(forged.as), Body: body}); !errors.Is(err, ErrWrongKey) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
