package ledger

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

var signer = headtest.NewSigner("example.com/log")

// relay is a relay's ledger that only keeps the ages of its reports.
type relay struct {
	*Ledger
	cluster *hosttest.Cluster
}

func newRelay(t *testing.T) *relay {
	t.Helper()
	r := &relay{cluster: hosttest.New(t, 3, 1, signer.Config())}
	r.restart()
	return r
}

func (r *relay) restart() {
	r.cluster.Start("relay-0", func(env host.Env) func(context.Context) {
		r.Ledger = New(env, Options{})
		return r.saveAges
	})
}

func (r *relay) deliver(author string, lane feed.Lane, entries ...feed.Entry) error {
	return r.sinkFor(r.keep)(feed.Delivery{Author: author, Lane: lane, Entries: entries})
}

func signed(size int64, root byte) head.Head {
	return signer.Head(head.Tree{N: size, Hash: head.Hash{root}})
}

func fork(size int64, first, second byte) feed.Entry {
	_, e := evidence.Judge(signed(size, first), signed(size, second), evidence.Link{})
	return Piece{Evidence: e, Time: clock.Now().Unix()}.Entry()
}

func TestARelayStoresOnlyWhatAuditorsPublishForItAndEvidence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRelay(t)
		for i, c := range []struct {
			author             string
			lane               feed.Lane
			published, accused bool
		}{{"auditor-0", feed.Main, true, true}, {"auditor-0", feed.Unresolved, false, false}, {"", feed.Main, false, true}} {
			h := signed(int64(1+i), 9)
			at := clock.Now().Add(time.Duration(i) * time.Second)
			entries := []feed.Entry{Public{Head: h}.Entry(), NewReport(h.LogID(), Proven, at, nil), fork(h.Size(), 1, 2)}
			must.Do(r.deliver(c.author, c.lane, entries...))
			for j, want := range []bool{c.published, c.published, c.accused} {
				if _, held := r.Feed.Get(entries[j].Key); held != want {
					t.Errorf("%+v: an entry of kind %c is held: %v", c, entries[j].Key[0], held)
				}
			}
		}
	})
}

func TestOneForgeryVoidsADelivery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, good, other := newRelay(t), signed(5, 1), signed(6, 1)
		piece := fork(7, 1, 2)
		for what, bad := range map[string]feed.Entry{
			"another's key": {Key: entry.HeadKey(other), Body: entry.Encode(good, nil)},
			"another's signature": {Key: entry.HeadKey(other), Body: peer.Encode(entry.Body{
				Checkpoint: slices.Concat(other.Text(), good.Bytes()[len(good.Text()):]),
			})},
			"a false bridge":               Public{Head: other, Bridge: &mirror.Bridge{From: other.Tree(), To: signed(9, 1).Tree()}}.Entry(),
			"evidence under another's key": {Key: entry.EvidenceKey(other), Body: piece.Body},
			"half the evidence":            {Key: piece.Key, Body: piece.Body[:len(piece.Body)/2]},
		} {
			if err := r.deliver("auditor-0", feed.Main, Public{Head: good}.Entry(), bad); err == nil || r.Feed.End() != 0 {
				t.Errorf("with %s: %v, and %d entries stored", what, err, r.Feed.End())
			}
		}
	})
}

func TestEvidenceIsKeptOnlyIfItNamesANewHeadAndIsVerifiedAgainAtTheStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, log := newRelay(t), signed(1, 1).LogID()
		must.Do(r.deliver("", feed.Main, fork(7, 1, 2), fork(7, 2, 1), fork(7, 1, 2), fork(7, 3, 1), fork(7, 2, 3)))
		damaged := fork(8, 1, 2)
		damaged.Body = fork(9, 1, 2).Body
		r.Feed.Append([]feed.Addition{{Entry: damaged}})
		for _, when := range []string{"at first", "after a restart"} {
			if count, _ := r.ForkCount(log); count != 2 || len(r.Forks([]*head.Log{signed(1, 1).Log()}, feed.Key{}, 10)) != 2 {
				t.Errorf("%s there are %d pieces", when, count)
			}
			for root := range byte(3) {
				if r.EvidenceOn(entry.HeadKey(signed(7, root+1))) == nil {
					t.Errorf("%s no piece names root %d", when, root+1)
				}
			}
			r.restart()
		}
		if _, held := r.Feed.Get(damaged.Key); held {
			t.Error("a damaged piece stays, and so is never fetched again")
		}
	})
}

func TestEvidenceOfTheLargestReleasedSizeSurvivesTheUpgrade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRelay(t)
		logs := r.env.Directory.Get().Logs().WithOutsized()
		var pair [2]head.Head
		for i := range pair {
			pair[i] = must.Get(logs.Open(signer.Sign(head.Tree{N: 1 << 62, Hash: head.Hash{byte(i)}})))
		}
		_, e := evidence.Judge(pair[0], pair[1], evidence.Link{})
		stored := Piece{Evidence: e, Time: 7}.Entry()
		stored.Key = entry.EvidenceKey(pair[0])
		r.Feed.Append([]feed.Addition{{Entry: stored}})
		for range 2 {
			r.restart()
			if count, first := r.ForkCount(pair[0].LogID()); count != 1 {
				t.Fatalf("%d forks, the first at %v", count, first)
			}
		}
	})
}

func TestOnlyTheLatestReportStandsAndOnlyForItsLife(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, h := newRelay(t), signed(1, 1)
		latest := NewReport(h.LogID(), Proven, clock.Now(), []feed.Key{entry.HeadKey(h)})
		r.KeepReports([]feed.Entry{NewReport(h.LogID(), Proven, clock.Now().Add(-time.Minute), nil), latest, NewReport(h.LogID(), Proven, clock.Now().Add(-time.Second), nil)})
		time.Sleep(reportLife - time.Minute)
		synctest.Wait()
		if r.restart(); !r.OverBudget(h.LogID()) || len(r.Feed.List(0, 10)) != 1 {
			t.Errorf("over budget: %v, with the entries %v", r.OverBudget(h.LogID()), r.Feed.List(0, 10))
		}
		if time.Sleep(time.Minute); r.OverBudget(h.LogID()) || !slices.Equal(r.ReportedHeads(h.LogID()), []feed.Key{entry.HeadKey(h)}) {
			t.Error("the report still stands, or its heads are forgotten")
		}
	})
}

func TestALesserFindingEndsNoGreaterOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, h := newRelay(t), signed(1, 1)
		proof := []feed.Key{entry.HeadKey(h)}
		r.KeepReports([]feed.Entry{NewReport(h.LogID(), Proven, clock.Now(), proof)})
		for _, lesser := range []Finding{Suspected, Undated} {
			time.Sleep(20 * time.Minute)
			r.KeepReports([]feed.Entry{NewReport(h.LogID(), lesser, clock.Now(), nil)})
		}
		time.Sleep(10 * time.Minute)
		if r.restart(); !slices.Equal(r.ReportedHeads(h.LogID()), proof) {
			t.Error("the heads that prove the rate are not shown")
		}
		for _, want := range []Finding{Proven, Suspected, Undated} {
			if got, stands := r.Finding(h.LogID()); got != want || !stands || r.OverBudget(h.LogID()) != (want != Undated) {
				t.Errorf("finding %d stands: %v; want %d", got, stands, want)
			}
			time.Sleep(20 * time.Minute)
		}
	})
}

func TestAStoredReportWithNoFindingOrAgeGoesByItsDate(t *testing.T) {
	for age, stands := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
		bubble.Test(t, func(t *testing.T) {
			r, h, at := newRelay(t), signed(1, 1), clock.Now().Add(-age)
			key := entry.HeadKey(h)
			r.Feed.Append([]feed.Addition{{Entry: feed.Entry{Key: entry.RateKey(h.LogID(), at, key[:]), Time: at.Unix(), Body: key[:]}}})
			r.restart()
			if finding, _ := r.Finding(h.LogID()); finding == Proven || r.OverBudget(h.LogID()) != stands || !slices.Equal(r.ReportedHeads(h.LogID()), []feed.Key{key}) {
				t.Errorf("after %v: finding %d, over budget %v", age, finding, r.OverBudget(h.LogID()))
			}
		})
	}
}
