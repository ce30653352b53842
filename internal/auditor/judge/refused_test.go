package judge

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func TestRepeatedCallsStoreFewLinksAndNoneInTheRecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		h := a.open(a.log.Sign(777))
		key := entry.HeadKey(h)
		for old := range int64(2 * 777) {
			a.Refused(h, old/2, a.log.Proof(old/2, 777))
		}
		if record, _ := a.Feed.Get(key); len(a.refusedLinks(key)) != refusedPerHead || linkIn(record).From != h.Tree() {
			t.Errorf("%d links are kept, and the record has one from size %d", len(a.refusedLinks(key)), linkIn(record).From.N)
		}
		if a.dismiss([]feed.Key{key}, true); len(a.refusedLinks(key)) > 0 {
			t.Error("the links have outlived their head")
		}
	})
}

func TestTheLinkToAConflictingHeadIsNotPassedOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const old, size = tipSize - 900, tipSize + 50
		a := newAlone(t)
		fork := a.log.Fork("fork", old+100)
		h := a.open(fork.Sign(size))
		a.Witnessed(mirror.Link{From: fork.Tree(old), To: h, Proof: fork.Proof(old, size)})
		if record, _ := a.Feed.Get(entry.HeadKey(h)); a.shown(h) != api.Conflicting || linkIn(record).From != h.Tree() {
			t.Errorf("the head is %q, with a link from size %d", a.shown(h), linkIn(record).From.N)
		}
	})
}

func TestNoNumberOfRefusedProofsCrowdsOutTheOneThatShowsAFork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		fork := a.log.Fork("fork", 720)
		h := a.open(fork.Sign(900))
		for old := range int64(refusedPerHead) {
			a.Refused(h, 3+40*old, fork.Proof(3+40*old, 900))
		}
		a.Refused(h, 650, fork.Proof(650, 900))
		a.Refused(a.open(a.log.Sign(1000)), 700, a.log.Proof(700, 1000))
		var symptom error
		if _, forks := a.counts(h); forks == 0 {
			symptom = errors.New("two proofs gave two roots of size 768, and no fork is reported")
		}
		knownbug.Expect(t, "W4", symptom)
	})
}

func TestACopyFromAnotherBranchOfAPolledLogIsNotConsistent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size, tip = tipSize + 100, tipSize + 200
		a := newAlone(t)
		fork := a.log.Fork("fork", tipSize-10)
		h := a.open(fork.Sign(size))
		bridge := &mirror.Bridge{From: h.Tree(), To: fork.Tree(tip), Proof: fork.Proof(size, tip)}
		a.Take(ledger.News{Author: "auditor-1", Lane: feed.Main, Heads: []ledger.Public{{Head: a.open(fork.Sign(tip)), Polled: true}}})
		if a.VerdictOnCopy(feed.Entry{Key: entry.HeadKey(h), Body: entry.Encode(h, bridge)}) == ledger.Consistent {
			t.Error("a head that conflicts with the tip is called consistent")
		}
	})
}

func TestAProofToAnUnknownTreeOfAPolledLogClearsNoHead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		fork := a.log.Fork("fork", tipSize-10)
		h := a.open(fork.Sign(tipSize + 100))
		a.Publish(h)
		a.Take(ledger.News{Author: "auditor-1", Notices: []feed.Entry{{Key: entry.As(entry.KindCleared, entry.HeadKey(h)), Body: peer.Encode(fork.Tree(tipSize + 200))}}})
		if a.shown(h) != api.Unresolved {
			t.Errorf("a head that conflicts with the tip is %q", a.shown(h))
		}
	})
}

func TestARefusedProofBehindManyOpenHeadsIsHeldAgainstTheGrownMirror(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const far = tipSize + 10_000
		a := newAlone(t)
		a.cluster.Start("auditor-0", func(env host.Env) func(context.Context) {
			a.Judge = New(env)
			return a.Run
		})
		time.Sleep(refillLimit + time.Second) // The end of a start compares many heads too.
		fork := a.log.Fork("fork", tipSize+10)
		for i := range int64(2 * linksCompared) {
			a.Publish(a.open(a.log.Sign(far - 1 - i)))
		}
		h := a.open(fork.Sign(far))
		a.Refused(h, tipSize+50, fork.Proof(tipSize+50, far))
		if _, forks := a.counts(h); forks > 0 {
			t.Fatal("the fork shows before the mirror has grown")
		}
		a.log.Grow(100)
		time.Sleep(2 * time.Minute)
		if a.shown(h) != api.Conflicting {
			t.Errorf("the mirror refutes the head's proof, and the head is %q", a.shown(h))
		}
	})
}
