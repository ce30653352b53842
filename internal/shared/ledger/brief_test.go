package ledger

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestALateForkUnderAnOldKeyHidesNoneUnderThePresentOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, old := newRelay(t), simlog.New(simlog.Config{Origin: signer.Config().Origin, Size: 100})
		logs := r.cluster.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{old.Key()} }).Logs()
		r.restart()
		must.Do(r.deliver("auditor-0", feed.Main, fork(700, 1, 2)))
		time.Sleep(time.Minute)
		_, late := evidence.Judge(must.Get(logs.Open(old.Sign(50).Note)), must.Get(logs.Open(old.Fork("victim", 40).Sign(50).Note)), evidence.Link{})
		must.Do(r.deliver("auditor-0", feed.Main, Piece{Evidence: late, Time: time.Now().Unix()}.Entry()))
		for _, key := range []string{signer.Config().Key, old.Key()} {
			known := must.Get(head.NewLogs([]head.LogConfig{{Origin: old.Origin(), Key: key}}))
			if !slices.ContainsFunc(r.briefForks(signed(1, 1).LogID()), func(fork Fork) bool {
				_, err := evidence.Parse(known, fork.JSON)
				return err == nil
			}) {
				t.Errorf("a client with only the key %s gets no news", key)
			}
		}
	})
}
