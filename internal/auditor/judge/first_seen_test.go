package judge

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestAForkThatOvertakesItsEvidenceKeepsItsDate(t *testing.T) {
	for how, bring := range map[string]func(a *alone, fork head.Head, at int64){
		"in the feed, after the first poll": func(a *alone, fork head.Head, at int64) {
			a.Take(ledger.News{Author: "auditor-1", Lane: feed.Unresolved, Heads: []ledger.Public{{Head: fork, Time: at}}})
		},
		"as a home's copy": func(a *alone, fork head.Head, at int64) {
			var b kv.Batch
			key := entry.HeadKey(fork)
			b.Set(kv.Key(kv.SpaceHome, kv.Uint(home.SpotOf(fork.LogID(), fork.Size())), key[:]), append(kv.Uint(at), entry.Encode(fork, nil)...))
			a.env.Store.WriteSync(&b)
			began := a.refill.began
			a.restart() // so that its homes know of the copy
			a.refill.began = began
			a.kept(fork, nil)
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			a, want := newAlone(t), clock.Now().Add(-time.Hour)
			a.refill.began = want.Add(time.Minute).Unix()
			fork := a.open(a.log.Fork("victim", 10).Sign(tipSize))
			bring(a, fork, want.Unix())
			if _, got := a.ForkCount(fork.LogID()); got.Unix() != want.Unix() {
				t.Errorf("a fork of %v that comes back %s is dated %v", want, how, got)
			}
		})
	}
}
