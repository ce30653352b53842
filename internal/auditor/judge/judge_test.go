package judge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// alone is an auditor that has polled a log once. Nothing runs, and the log has gone since.
type alone struct {
	*Judge
	cluster *hosttest.Cluster
	log     *simlog.Log
}

const tipSize = 100_000

func newAlone(t *testing.T) *alone {
	t.Helper()
	a := &alone{log: simlog.New(simlog.Config{Origin: "example.com/log", Size: tipSize - 1000})}
	a.cluster = hosttest.New(t, 3, 1, head.LogConfig{Origin: a.log.Origin(), Key: a.log.Key(), URL: "http://log.test/"})
	a.cluster.Logs = a.log.Transport("auditor")
	a.cluster.Start("auditor-0", func(env host.Env) func(context.Context) { return New(env).Run })
	time.Sleep(5 * time.Second)
	a.log.Grow(1000)
	time.Sleep(5 * time.Second)
	a.restart()
	return a
}

func (a *alone) restart() {
	a.cluster.Start("auditor-0", func(env host.Env) func(context.Context) {
		a.Judge = New(env)
		return nil
	})
}

func (a *alone) open(h simlog.Head) head.Head {
	return must.Get(a.cluster.Directory().Logs().Open(h.Note))
}

// shown is a head's verdict, or "" if it is not public.
func (a *alone) shown(h head.Head) string {
	if record, public := a.Feed.Get(entry.HeadKey(h)); public {
		return ledger.VerdictOf(record).String()
	}
	return ""
}

func (a *alone) counts(h head.Head) (unresolved, forks int) {
	var status api.LogStatus
	a.Describe(h.Log(), &status)
	forks, _ = a.ForkCount(h.LogID())
	return status.Unresolved, forks
}

func TestEachHeadBecomesAsPublicAsItNeedsToBe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		for what, c := range map[string]struct {
			signed   simlog.Head
			verdict  string
			atRelays bool
		}{
			"current":        {a.log.Sign(tipSize - 500), api.Consistent, true},
			"of unknown age": {a.log.Sign(65_536), "", false},
			"too old":        {a.log.Sign(777), api.Unresolved, false},
			"ahead":          {a.log.Sign(tipSize + 1), api.Unresolved, false},
			"forked":         {a.log.Fork("victim", 10).Sign(tipSize - 400), api.Conflicting, false},
		} {
			h := a.open(c.signed)
			a.Publish(h)
			if record, _ := a.Feed.Get(entry.HeadKey(h)); a.shown(h) != c.verdict || record.Marks&atRelays != 0 != c.atRelays {
				t.Errorf("a head that is %s is %q, with marks %b", what, a.shown(h), record.Marks)
			}
		}
	})
}

func TestVerdictsAndCountsDoNotDependOnOrderRepeatsOrRestarts(t *testing.T) {
	for seed := range uint64(10) {
		bubble.Test(t, func(t *testing.T) {
			a, random := newAlone(t), rand.New(rand.NewPCG(seed, 0))
			want := map[head.ID]string{}
			var heads []head.Head
			add := func(verdict string, signed simlog.Head) {
				h := a.open(signed)
				heads, want[h.ID()] = append(heads, h, h, h), verdict
			}
			for i := range int64(6) {
				add(api.Unresolved, a.log.Sign(777, fmt.Sprint(i)))
				add(api.Conflicting, a.log.Fork("victim", 10).Sign(tipSize-i))
				add(api.Consistent, a.log.Sign(tipSize-i))
			}
			// Evidence sets it against the twins, but nothing shows which side is the branch.
			add(api.Unresolved, a.log.Fork("victim", 10).Sign(777))
			rival := heads[len(heads)-1]
			random.Shuffle(len(heads), func(i, j int) { heads[i], heads[j] = heads[j], heads[i] })
			for part := range slices.Chunk(heads, 19) {
				var publishing sync.WaitGroup
				for _, h := range part {
					publishing.Go(func() { a.Publish(h) })
				}
				if publishing.Wait(); random.IntN(2) == 0 {
					a.restart()
					a.reopen(rival.LogID())
				}
			}
			for _, h := range heads {
				if got := a.shown(h); got != want[h.ID()] || got == api.Conflicting && a.EvidenceOn(entry.HeadKey(h)) == nil {
					t.Errorf("seed %d: size %d is %q, not %q, or has no evidence", seed, h.Size(), got, want[h.ID()])
				}
			}
			if unresolved, forks := a.counts(rival); unresolved != 7 || forks < 7 || a.EvidenceOn(entry.HeadKey(rival)) == nil {
				t.Errorf("seed %d: %d unresolved heads and %d forks", seed, unresolved, forks)
			}
		})
	}
}

func TestAHeadIsClearedOnlyByAProofToThisBranchAndNeverOutOfEvidence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		lone, twin, view := a.open(a.log.Sign(777)), a.open(a.log.Sign(888)), a.log.Fork("view", 10)
		a.Publish(lone, twin, a.open(view.Sign(888)))
		clear := func(h head.Head, to head.Tree) (gone bool) {
			a.Take(ledger.News{Author: "auditor-1", Notices: []feed.Entry{{Key: entry.As(entry.KindCleared, entry.HeadKey(h)), Body: peer.Encode(to)}}})
			return a.shown(h) == ""
		}
		switch {
		case clear(lone, view.Tree(tipSize)):
			t.Error("a proof to another branch cleared the head")
		case clear(lone, a.log.Tree(tipSize+5)):
			t.Error("a proof to an unknown tree of a log that has forked cleared the head")
		case clear(twin, a.log.Tree(tipSize)):
			t.Error("a head in evidence was cleared")
		case !clear(lone, a.log.Tree(tipSize)):
			t.Error("the head was not cleared")
		}
		if unresolved, _ := a.counts(lone); unresolved != 2 {
			t.Errorf("%d heads count as unresolved", unresolved)
		}
	})
}

func TestAHeadThatRelaysHaveStaysPublicWhenAnotherAuditorClearsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		h := a.open(a.log.Sign(777))
		a.Take(ledger.News{Author: "auditor-1", Lane: feed.Main, Heads: []ledger.Public{now(h)}})
		cleared := feed.Entry{Key: entry.As(entry.KindCleared, entry.HeadKey(h)), Body: peer.Encode(a.log.Tree(tipSize))}
		if a.Take(ledger.News{Author: "auditor-1", Notices: []feed.Entry{cleared}}); a.shown(h) == "" {
			t.Error("the head has left the feed")
		}
	})
}
