package judge

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAPollThatAsksAgainHasEachAnswerJudged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		fork := a.log.Fork("fork", tipSize-10).Sign(tipSize)
		var lies atomic.Bool
		a.cluster.Logs = roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/checkpoint" && lies.Swap(false) {
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(fork.Note))}, nil
			}
			return a.log.Transport("auditor").RoundTrip(r)
		})
		a.cluster.Start("auditor-0", func(env host.Env) func(context.Context) {
			a.Judge = New(env)
			return a.Run
		})
		time.Sleep(10*time.Second + time.Microsecond) // Between two polls.
		h := a.open(fork)
		a.Mirrors.Of(h.LogID()).Expect(tipSize + 1)
		lies.Store(true)
		if time.Sleep(10 * time.Second); a.EvidenceOn(entry.HeadKey(h)) == nil {
			t.Errorf("the fork is %q, with no evidence", a.shown(h))
		}
	})
}

func TestAForkThatIsServedInPlaceOfAConfirmationIsProven(t *testing.T) {
	for _, lead := range []int64{-5, 0, 50} {
		bubble.Test(t, func(t *testing.T) {
			a := newAlone(t)
			fork := a.log.Fork("fork", tipSize-10).Lead(lead)
			a.log.Show(fork, "auditor")
			h := a.open(fork.Head())
			shown := a.askShown(t.Context(), a.Mirrors.Of(h.LogID()))
			if _, forks := a.counts(h); shown != 0 || forks == 0 || h.Size() != tipSize+lead {
				t.Errorf("a fork of size %d confirms %d, and gives %d pieces", h.Size(), shown, forks)
			}
		})
	}
}

func TestTwoConfirmationsThatPartAboveTheTipAreCompared(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		tip := a.open(a.log.Head())
		for _, name := range []string{"one", "other"} {
			a.log.Show(a.log.Fork(name, tipSize).Lead(50), "auditor")
			if shown := a.askShown(t.Context(), a.Mirrors.Of(tip.LogID())); shown != tipSize {
				t.Fatalf("a head that extends the tip confirms %d", shown)
			}
		}
		if _, forks := a.counts(tip); forks == 0 {
			t.Error("the log served two roots of one size, and no fork is reported")
		}
	})
}

func TestARefusedProofToAKnownHeadRefutesAHeldFork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		fork, tip := a.open(a.log.Fork("fork", 700).Sign(777)), a.open(a.log.Sign(tipSize))
		a.Publish(fork)
		if a.Refused(tip, 777, a.log.Proof(777, tipSize)); a.Check(fork.LogID(), fork.Tree()) != ledger.Conflicting {
			t.Fatal("the mirror has not learned the root")
		}
		if a.Grew(fork.LogID(), 777, 777); a.shown(fork) != api.Conflicting {
			t.Errorf("the fork is %q", a.shown(fork))
		}
		if a.Refused(tip, 5555, a.log.Proof(5555, tipSize)); a.vouches(tip.LogID(), a.log.Tree(5555)) {
			t.Error("anyone can fill the mirror with the log's proofs")
		}
	})
}

func TestManyForkedCopiesHideNoTrueOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		for size := int64(777); size < 787; size++ {
			var twins []head.Head
			// The proofs end at tips that this auditor has not seen.
			bridgeOn := func(b *simlog.Branch) *mirror.Bridge {
				return &mirror.Bridge{From: b.Tree(size), To: b.Tree(5001), Proof: b.Proof(size, 5001)}
			}
			fork, copies := a.log.Fork("victim", 10), []home.Judged{{Head: a.open(a.log.Sign(size)), Bridge: bridgeOn(a.log.Branch)}}
			for i := range 40 {
				twins = append(twins, a.open(fork.Sign(size, fmt.Sprint(i))))
				copies = append(copies, home.Judged{Head: twins[i], Bridge: bridgeOn(fork)})
			}
			a.Homes.Keep(t.Context(), copies)
			_, before := a.counts(twins[0])
			a.Publish(twins...)
			if _, forks := a.counts(twins[0]); forks == before {
				t.Errorf("two roots of size %d are held, and not paired", size)
			}
		}
	})
}

func TestACopyThatComesAfterItsPublicRivalIsPairedWithIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		fork := a.open(a.log.Fork("victim", 10).Sign(777))
		a.Publish(fork)
		if a.kept(a.open(a.log.Sign(777)), &head.Tree{N: 1000}); a.EvidenceOn(entry.HeadKey(fork)) == nil {
			t.Error("two roots of one size are held, and not paired")
		}
	})
}
