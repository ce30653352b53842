package entry

import (
	"errors"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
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
	if _, _, err := Open(headtest.Logs(signer), feed.Entry{Key: HeadKey(h), Body: Encode(h, nil)}); !Unverifiable(err) {
		t.Errorf("got %v", err)
	}
	if _, _, err := Open(headtest.Logs(signer), feed.Entry{Key: HeadKey(h), Body: Encode(plain, nil)}); !errors.Is(err, ErrWrongKey) {
		t.Errorf("under another head's key: %v", err)
	}
}
