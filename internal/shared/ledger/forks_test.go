package ledger

import (
	"encoding/json"
	"errors"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

func pieceOf(a, b head.Head) Piece {
	_, e := evidence.Judge(a, b, evidence.Link{})
	return Piece{Evidence: e, Time: clock.Now().Unix()}
}

func numbered(size int64, n int) head.Head {
	return signer.Head(head.Tree{N: size, Hash: head.Hash{1, byte(n), byte(n >> 8)}})
}

func TestPairingOneForkWithManyHeadsLeavesRoomForTheNextFork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, known := newRelay(t), signed(7, 0)
		for n := range MaxEvidence {
			r.KeepEvidence([]Piece{pieceOf(numbered(7, n), known)})
		}
		if len(r.KeepEvidence([]Piece{pieceOf(signed(9, 1), signed(9, 2))})) != 1 {
			t.Error("the next fork is not kept")
		}
	})
}

func TestEveryForkOfAStormHasItsEvidence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRelay(t)
		for size := int64(1); size <= MaxEvidence; size++ {
			if len(r.KeepEvidence([]Piece{pieceOf(signed(size, 1), signed(size, 2))})) != 1 {
				t.Fatalf("fork %d is not kept", size)
			}
		}
		var symptom error
		if len(r.KeepEvidence([]Piece{pieceOf(signed(MaxEvidence+1, 1), signed(MaxEvidence+1, 2))})) == 0 {
			symptom = errors.New("a log's forks past the bound have no stored evidence")
		}
		knownbug.Expect(t, "K67", symptom)
	})
}

func TestTheBriefListHasAForkUnderTheLogsPresentKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, origin := newRelay(t), signer.Config().Origin
		next := simlog.New(simlog.Config{Origin: origin, KeyOf: "another"})
		underNext := func(root byte) head.Head {
			return must.Get(r.env.Directory.Get().Logs().Open(next.SignRoot(9, head.Hash{root}, clock.Now()).Note))
		}
		list := func(key string, more ...string) {
			must.Do(r.env.Directory.Offer(r.cluster.Amend(func(spec *directory.Spec) { spec.Logs[0].Key, spec.Logs[0].Keys = key, more }).Bytes()))
		}
		brief := func() []json.RawMessage {
			page, _ := must.Get(r.forks(t.Context(), Question{Logs: r.env.Directory.Get().Logs().All(), Values: url.Values{"brief": {"1"}}})).(api.Forks)
			return page.Forks
		}
		list(next.Key(), signer.Config().Key)
		must.Do(r.deliver("", feed.Main, pieceOf(underNext(1), underNext(2)).Entry()))
		time.Sleep(time.Minute)
		must.Do(r.deliver("", feed.Main, fork(7, 1, 2)))
		brief()
		list(next.Key())
		if got := brief(); len(got) != 1 {
			t.Errorf("%d pieces are listed", len(got))
		} else if _, err := evidence.Parse(r.env.Directory.Get().Logs(), got[0]); err != nil {
			t.Errorf("clients cannot verify the piece: %v", err)
		}
	})
}

func TestALaterPieceThatSomeClientsCannotVerifyHidesNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		tree := head.Tree{N: 9, Hash: head.Hash{1}}
		irregular, ordinary := signer.Head(tree, "a\tb"), pieceOf(signed(7, 1), signed(7, 2))
		long := must.Get(headtest.Logs(signer).WithOutsized().Open(signer.Sign(tree, strings.Repeat("x", head.MaxSize))))
		for name, pair := range map[string][2]head.Head{"irregular": {irregular, signed(9, 2)}, "irregular second": {signed(9, 2), irregular}, "outsized": {long, signed(9, 2)}} {
			r, odd := newRelay(t), pieceOf(pair[0], pair[1])
			odd.Time = ordinary.Time + 60
			for _, want := range []Piece{odd, ordinary} {
				r.KeepEvidence([]Piece{want})
				if got := r.briefForks(irregular.LogID()); len(got) != 1 || got[0].Key != want.Entry().Key {
					t.Errorf("%s: clients do not get the piece of size %d", name, want.Size())
				}
			}
		}
	})
}

// An edition may make a stored piece verify again, and another with its key come before it is loaded.
func TestAStoredPieceThatIsNotYetLoadedIsNotReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, stored := newRelay(t), fork(7, 1, 2)
		r.Feed.Append([]feed.Addition{{Entry: stored}})
		r.KeepEvidence([]Piece{pieceOf(signed(7, 1), signed(7, 3))})
		listed := r.Forks(r.env.Directory.Get().Logs().All(), feed.Key{}, MaxEvidence)
		if !slices.ContainsFunc(listed, func(f Fork) bool { return slices.Equal(f.JSON, stored.Body) }) {
			t.Errorf("it is not among the %d listed pieces", len(listed))
		}
	})
}
