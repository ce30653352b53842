package ledger

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
)

// fixture is a log and a directory, for auditors that are given deliveries by hand.
type fixture struct {
	*hosttest.Cluster
	signer  *headtest.Signer
	history headtest.History
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{signer: headtest.NewSigner("example.com/log"), history: headtest.NewHistory(20)}
	f.Cluster = hosttest.New(t, 70, 2, f.signer.Config())
	return f
}

func (f *fixture) emptyLedger() (l *Ledger) {
	f.SetDisk("auditor-0", nil)
	f.Start("auditor-0", func(env host.Env) func(context.Context) {
		l = New(env, directory.Auditor)
		return nil
	})
	return l
}

func stamped(publisher string, key feed.Key, checkpoint []byte, link *entry.Link) feed.Entry {
	stamp := entry.NewStamp(publisher, hosttest.Key(publisher), key, entry.HourOf(clock.Now()))
	body := entry.Stamped{Checkpoint: checkpoint, Stamp: stamp, Link: link}
	return feed.Entry{Key: key, Time: clock.Now().Unix(), Body: body.Encode()}
}

func (f *fixture) head(size int64) head.Head { return f.signer.Head(f.history.Tree(size)) }

func headEntry(publisher string, h head.Head) feed.Entry {
	return stamped(publisher, entry.HeadKey(h), h.Bytes(), nil)
}

func (f *fixture) linkEntry(publisher string, from head.Tree, proof head.Proof) feed.Entry {
	to := f.head(20)
	return stamped(publisher, entry.LinkKey(from, to), to.Bytes(), &entry.Link{Size: from.N, Root: from.Hash, Proof: proof})
}

func (f *fixture) evidenceEntry(t testing.TB) feed.Entry {
	fork, honest := f.signer.Head(f.history.Fork(3, 9, "fork").Tree(9)), f.head(9)
	piece, err := evidence.New([2]head.Head{fork, honest}, 9, [2]head.Hash{fork.Root(), honest.Root()}, [2]head.Proof{})
	if err != nil {
		t.Fatal(err)
	}
	body, _ := piece.MarshalJSON()
	return feed.Entry{Key: entry.EvidenceKey(fork), Body: body}
}

func (f *fixture) forgeries(t testing.TB) map[string]feed.Entry {
	h, other := f.head(5), f.head(6)
	resigned := slices.Concat(h.Text(), other.Bytes()[len(other.Text()):])
	piece := f.evidenceEntry(t)
	return map[string]feed.Entry{
		"a bad signature":            stamped("relay-1", entry.HeadKey(h), resigned, nil),
		"no checkpoint":              stamped("relay-1", entry.HeadKey(h), []byte("text"), nil),
		"no body":                    {Key: entry.HeadKey(h)},
		"a head under another's key": stamped("relay-1", entry.HeadKey(h), other.Bytes(), nil),
		"a head with a link":         stamped("relay-1", entry.HeadKey(h), h.Bytes(), &entry.Link{}),
		"a link with a wrong proof":  f.linkEntry("auditor-1", h.Tree(), f.history.Proof(6, 20)),
		"a link without a proof":     stamped("auditor-1", entry.LinkKey(h.Tree(), other), other.Bytes(), nil),
		"evidence under another key": {Key: entry.EvidenceKey(h), Body: piece.Body},
		"evidence that is cut short": {Key: piece.Key, Body: piece.Body[:len(piece.Body)/2]},
	}
}

func records(l *Ledger) (all []feed.Record) {
	l.Feed.Scan([]byte{0}, []byte{0xff}, func(record feed.Record) bool {
		record.Body = slices.Clone(record.Body)
		all = append(all, record)
		return true
	})
	return all
}

func deliver(l *Ledger, from string, entries ...feed.Entry) error {
	return l.take(feed.Delivery{From: from, Entries: entries, Since: clock.Now()})
}

func TestOneForgeryVoidsADelivery(t *testing.T) {
	f := newFixture(t)
	for name, forged := range f.forgeries(t) {
		l := f.emptyLedger()
		if err := deliver(l, "relay-1", headEntry("relay-1", f.head(1)), forged); err == nil || len(records(l)) > 0 {
			t.Errorf("%s: the error is %v, and %d records are stored", name, err, len(records(l)))
		}
	}
}

func TestWhatADirectoryDoesNotKnowIsSkippedWithoutBlame(t *testing.T) {
	f := newFixture(t)
	l, stranger := f.emptyLedger(), headtest.NewSigner("example.com/other").Head(f.history.Tree(5))
	futureKind := headEntry("relay-1", f.head(5))
	futureKind.Key[0] = 'z'
	fromRelay := f.linkEntry("relay-1", f.history.Tree(5), f.history.Proof(5, 20))
	if err := deliver(l, "relay-1", headEntry("relay-1", stranger), futureKind, fromRelay); err != nil || len(records(l)) > 0 {
		t.Errorf("the error is %v, and %d records are stored", err, len(records(l)))
	}
}

func TestAFloodUsesUpOnlyItsPublishersQuota(t *testing.T) {
	f := newFixture(t)
	l := f.emptyLedger()
	_, quota := budget.Quota(f.Directory(), directory.Node{Role: directory.Relay}, f.head(1).Log(), l.LaneOf(f.head(1)), 0)
	limit := quota * 3 / 2
	var flood []feed.Entry
	for i := range limit + 50 {
		flood = append(flood, headEntry("relay-1", f.signer.Head(head.Tree{N: int64(100 + i)})))
	}
	if err := deliver(l, "relay-2", flood...); err != nil || len(records(l)) != limit {
		t.Errorf("the error is %v, and %d heads are stored against a limit of %d", err, len(records(l)), limit)
	}
	if err := deliver(l, "relay-2", headEntry("relay-2", f.head(5))); err != nil || !l.Listed(f.head(5)) {
		t.Errorf("the peer that passed the flood on lost its own quota: %v", err)
	}
}

// An early time would get a head folded at once, and keep it out of its log's budget.
func TestAPeerCannotBackdateAHeadPastItsStamp(t *testing.T) {
	f := newFixture(t)
	l, e := f.emptyLedger(), headEntry("relay-1", f.head(5))
	e.Time = 1
	if err := deliver(l, "relay-2", e); err != nil {
		t.Fatal(err)
	}
	if record, _ := l.Feed.Get(e.Key); time.Since(time.Unix(record.Time, 0)) > 2*time.Hour {
		t.Errorf("the head is stored as public since %v", time.Unix(record.Time, 0))
	}
}

func FuzzTake(f *testing.F) {
	fx := newFixture(f)
	seeds := []feed.Entry{
		headEntry("relay-1", fx.head(5)), fx.evidenceEntry(f), fx.linkEntry("auditor-1", fx.history.Tree(5), fx.history.Proof(5, 20)),
	}
	for _, forged := range fx.forgeries(f) {
		seeds = append(seeds, forged)
	}
	for _, e := range seeds {
		f.Add(e.Key[:], e.Time, e.Body)
	}
	f.Fuzz(func(t *testing.T, key []byte, since int64, body []byte) {
		l, e := fx.emptyLedger(), feed.Entry{Time: since, Body: body}
		copy(e.Key[:], key)
		err := deliver(l, "relay-1", e)
		for _, record := range records(l) {
			if err != nil || !fx.verifies(record) {
				t.Fatalf("the error is %v, and this is stored: %q", err, record.Body)
			}
		}
	})
}

func (f *fixture) verifies(record feed.Record) bool {
	logs := f.Directory().Logs()
	switch record.Key[0] {
	case entry.KindEvidence:
		_, err := evidence.Parse(logs, record.Body)
		return err == nil
	case entry.KindLink:
		body, _ := entry.Decode(record.Body)
		to, err := logs.Open(body.Checkpoint)
		return err == nil && head.CheckConsistency(head.Tree{N: body.Link.Size, Hash: body.Link.Root}, to.Tree(), body.Link.Proof) == nil
	default:
		_, ok := entry.OpenHead(logs, record)
		return ok
	}
}

// Several peers bring a head at the same moment, and a liar may repeat one on purpose.
func TestCopiesOfAHeadSpendItsPublishersQuotaOnce(t *testing.T) {
	f := newFixture(t)
	l := f.emptyLedger()
	copies := slices.Repeat([]feed.Entry{headEntry("relay-1", f.head(5))}, feed.MaxEntries)
	if err := deliver(l, "relay-2", copies...); err != nil {
		t.Fatal(err)
	}
	if err := deliver(l, "relay-1", headEntry("relay-1", f.head(6))); err != nil || !l.Listed(f.head(6)) {
		t.Errorf("the publisher's next head was not taken: %v", err)
	}
}

func TestHearsayCountsAsUnseenAndIsPublishedAgain(t *testing.T) {
	t.Run("old", func(t *testing.T) { publishHearsayAgain(t) })
	t.Run("current", func(t *testing.T) { publishHearsayAgain(t, fmt.Sprint("Timestamp: ", clock.Now().UnixNano())) })
}

func publishHearsayAgain(t *testing.T, extensions ...string) {
	f := newFixture(t)
	f.Amend(func(spec *directory.Spec) { spec.Logs[0].URL = "http://log.test/" })
	l := f.emptyLedger()
	h, err := f.Directory().Logs().Open(f.signer.Sign(f.history.Tree(5), extensions...))
	if err != nil {
		t.Fatal(err)
	}
	err = l.take(feed.Delivery{From: "relay-1", Entries: []feed.Entry{headEntry("relay-1", h)}, Since: clock.Now(), Hearsay: true})
	if _, public := l.OwnCopy(h); err != nil || public || l.Listed(h) || len(records(l)) != 1 {
		t.Fatalf("the error is %v; want the head stored, and not counted as public", err)
	}
	l.publish(h)
	body, _ := entry.Decode(records(l)[0].Body)
	if _, open := l.Judge.Counts(h.LogID()); !l.Listed(h) || body.Stamp.Publisher != "auditor-0" || open != 1 {
		t.Errorf("the head has the stamp of %q, and %d heads are open", body.Stamp.Publisher, open)
	}
}

// Counting it twice could get an honest log's heads refused.
func TestHearsayThatIsPublishedAgainCountsOnce(t *testing.T) {
	f := newFixture(t)
	l := f.emptyLedger()
	l.Budget = budget.New(l.env.Store, func(*head.Log, int64) (after, before time.Time) { return clock.Now(), before })
	h := f.head(5)
	l.Judge.Share = nil // as on a relay, which begins no branch at a head
	err := l.take(feed.Delivery{From: "relay-1", Entries: []feed.Entry{headEntry("relay-1", h)}, Since: clock.Now(), Hearsay: true})
	if err != nil || l.Listed(h) {
		t.Fatalf("the error is %v; want the head taken as hearsay", err)
	}
	if l.publish(h); !l.Listed(h) || l.Budget.State(h.Log()).LastHour != 1 {
		t.Errorf("the head is counted %d times", l.Budget.State(h.Log()).LastHour)
	}
}
