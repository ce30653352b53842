package library

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// A fixture is a relay on a real disk, beside the pages of a busy log's last heads.
type fixture struct {
	*Library
	sim    *simlog.Log
	tip    head.Head
	mirror *mirror.Mirror
	bound  *past.Almanac
}

// unveiled lets a benchmark time the work, and not the wait.
type unveiled struct{ blobs.Store }

func (unveiled) Veil(int) func() { return func() {} }

func newFixture(tb testing.TB, heads int) *fixture {
	f := &fixture{sim: simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e9, Rate: 115})}
	c := hosttest.New(tb, 3, 3, head.LogConfig{Origin: f.sim.Origin(), Key: f.sim.Key()})
	c.Start("relay-0", func(env host.Env) func(context.Context) {
		store := must.Get(kv.OpenDisk(tb.TempDir(), slog.New(slog.DiscardHandler)))
		tb.Cleanup(func() { must.Do(store.Close()) })
		env.Store, env.Pages = store, unveiled{blobs.NewFolder(tb.TempDir())}
		env.Directory = directory.NewLive(c.Directory().WithVerifier(quickverify.Ed25519), nil)
		f.Library = New(env, ledger.New(env, ledger.Options{}))
		return nil
	})
	f.shelf.load()
	epoch := f.sim.Config().Epoch
	f.bound = must.Get(past.Bind(past.Config{
		Folder: tb.TempDir(), Logs: f.logs(), Sims: []*simlog.Log{f.sim}, From: epoch.Add(-time.Duration(heads) * time.Second), To: epoch, Room: 1 << 40,
	}))
	f.tip = must.Get(f.logs().Open(f.aged(-600)))
	f.mirror = f.public.Mirrors.Of(f.tip.LogID())
	return f
}

func (f *fixture) logs() *head.Logs { return f.env.Directory.Get().Logs() }

func (f *fixture) aged(seconds int) []byte {
	return f.sim.HeadAt(f.sim.Config().Epoch.Add(-time.Duration(seconds) * time.Second)).Note
}

func (f *fixture) page(label *almanac.Label) []byte {
	page := make([]byte, label.Bytes)
	must.Do(blobs.NewFolder(f.bound.Folder).ReadAt(label.Digest.String(), page, 0))
	return page
}

// stockUp makes every page count, at a relay whose mirror is on a branch.
func (f *fixture) stockUp(branch *simlog.Branch) {
	v, tip := f.bound.Volumes[0], must.Get(f.logs().Open(branch.Sign(f.tip.Size()).Note))
	f.mirror.Adopt(tip)
	f.mirror.Graft(mirror.Bridge{From: branch.Tree(v.End.N), To: tip.Tree(), Proof: branch.Proof(v.End.N, tip.Size())})
	for _, label := range f.bound.Pages() {
		must.Do(f.shelf.add(v.Log, f.logs(), f.page(label)))
		label.Holders = []uint16{0, 1, 2}
	}
	title := almanac.Title{Log: v.Log.ID(), End: v.End, Roster: almanac.RosterOf(f.env.Directory.Get())}
	f.adopt(almanac.Volume{Contents: &almanac.Contents{Title: title, Labels: v.Labels}, Until: time.Now().Add(almanac.Lease)})
	f.open()
}

func (f *fixture) recall(raw []byte) almanac.Query {
	query := []almanac.Query{{Raw: raw}}
	f.Recall(query)
	return query[0]
}

func TestEveryHeadOfAPageIsProvenToTheTip(t *testing.T) {
	f := newFixture(t, 700)
	f.stockUp(f.sim.Branch)
	for age := range 700 {
		q := f.recall(f.aged(age))
		if q.Entry == nil {
			t.Fatalf("the head of age %d is not found", age)
		}
		if proof, ok := q.Entry.Prove(f.mirror, f.tip.Tree()); !ok || head.CheckConsistency(q.Head.Tree(), f.tip.Tree(), proof) != nil {
			t.Fatalf("%v has no valid proof", q.Head)
		}
	}
}

func TestARelayOnAnotherBranchProvesNothing(t *testing.T) {
	f := newFixture(t, 40)
	fork := f.sim.Rewrite("victim", 5)
	f.stockUp(fork)
	for age := range 40 {
		e := f.recall(f.aged(age)).Entry
		if _, ok := e.Prove(f.mirror, fork.Tree(f.tip.Size())); ok || e.IsOn(f.mirror) {
			t.Fatalf("%v passes for a prefix of a fork", e.Tree)
		}
	}
}

func TestACopyWithABadSignatureIsLeftToTheCheck(t *testing.T) {
	f := newFixture(t, 10)
	f.stockUp(f.sim.Branch)
	good, other := f.aged(3), f.aged(4)
	text := len(must.Get(f.logs().Open(good)).Text()) + 1
	for _, bad := range []string{string(good[:text]) + string(other[text:]), string(good) + string(other[text:])} {
		if q := f.recall([]byte(bad)); q.Entry != nil || !q.Head.IsZero() {
			t.Errorf("%q is taken unchecked", bad)
		}
	}
	if f.recall(append(good, "— witness.example AAAAAAAA\n"...)).Entry == nil {
		t.Error("the good copy is not found beside a stranger's line")
	}
}

func TestAFullRoomPromisesTheNewestPagesAndKeepsItsWord(t *testing.T) {
	f := newFixture(t, 3000)
	f.env.DiskBudget = 2 << 20
	request := almanac.Request{Log: f.tip.LogID(), Renewal: 1}
	for _, label := range f.bound.Pages() {
		request.Pages = append([]almanac.Wanted{{Digest: label.Digest, Bytes: label.Bytes, Page: f.page(label)}}, request.Pages...)
	}
	if _, err := f.env.Mux.ServePeer(t.Context(), "relay-1", string(almanac.Keep), peer.Encode(request)); !errors.Is(err, peer.ErrNotForCaller) {
		t.Error("a relay can ask for promises")
	}
	answers, kept := must.Get(f.serveKeep(t.Context(), "auditor-0", request)), f.shelf.size()
	if answers[0] != almanac.Promised || answers[len(answers)-1] != almanac.NoRoom || kept > Room(f.env.DiskBudget) {
		t.Fatalf("the answers are %v, with %d bytes kept", answers, kept)
	}
	f.env.DiskBudget = 1
	for range 2 { // The second time after a restart.
		c, _ := f.open()
		if newStock(f.Library).plan(c); f.shelf.size() != kept {
			t.Errorf("%d of %d promised bytes are left", f.shelf.size(), kept)
		}
		f.shelf = newShelf(f.env, f.shelf.heartbeat)
		f.shelf.load()
	}
}

// A holder answers for every relay, and counts the pages that it gives.
type holder struct {
	peer.Network
	*fixture
	given int
}

func (h *holder) Call(_ context.Context, _, _ string, request []byte) ([]byte, error) {
	pages, digest := h.bound.Pages(), must.Get(peer.Decode[almanac.Digest](request))
	h.given++
	return peer.Encode(h.page(pages[slices.IndexFunc(pages, func(l *almanac.Label) bool { return l.Digest == digest })])), nil
}

func TestARelayFetchesOnlyThePagesThatPay(t *testing.T) {
	f := newFixture(t, 3000)
	f.stockUp(f.sim.Branch)
	for _, digest := range f.shelf.digests() {
		f.shelf.drop(digest)
	}
	source, s := &holder{fixture: f}, newStock(f.Library)
	f.env.Net = source
	fetched := func() int {
		c, _ := f.open()
		s.plan(c)
		s.fill(t.Context(), c, time.Now().Add(time.Hour))
		return source.given
	}
	if s.replaced = (time.Time{}); fetched() != 0 {
		t.Error("a relay without clients fetches pages")
	}
	f.public.KeepHeads([]ledger.Public{{Head: must.Get(f.logs().Open(f.aged(2000))), Time: time.Now().Add(-2 * replacingAge).Unix()}})
	if s.replaced = (time.Time{}); fetched() != 1 || !f.MayRecall(f.aged(2000)) {
		t.Errorf("it has fetched %d pages, want the one that replaces its public head", source.given)
	}
	if f.handIns.Add(300); fetched() == 1 || source.given == len(f.bound.Pages()) {
		t.Errorf("after a few clients it has fetched %d of %d pages", source.given, len(f.bound.Pages()))
	}
	if f.handIns.Add(1e6); fetched() != len(f.bound.Pages()) {
		t.Errorf("after many it has fetched %d of %d", source.given, len(f.bound.Pages()))
	}
}

func TestScrubbingGoesOnPastTheEndOfALap(t *testing.T) {
	f := newFixture(t, 3000)
	f.stockUp(f.sim.Branch)
	s, pages := newStock(f.Library), f.shelf.digests()
	s.unread, s.scrubbed = pages[1:], time.Now().Add(-longestPause)
	must.Do(f.shelf.files.Delete(pages[0].String()))
	if s.scrub(); f.shelf.get(pages[0]) != nil {
		t.Errorf("a round with time for all %d pages has missed a lost one", len(pages))
	}
}

const benchHeads = 300_000

// ofEveryAge spreads them evenly over the logarithm, from the hour that a relay has in memory.
func (f *fixture) ofEveryAge() (notes [][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		notes = append(notes, f.aged(int(3600*math.Pow(benchHeads/3600, random.Float64()))))
	}
	return notes
}

func BenchmarkRecall(b *testing.B) {
	f := newFixture(b, benchHeads)
	notes, began := f.ofEveryAge(), time.Now()
	f.stockUp(f.sim.Branch)
	taking := time.Since(began)
	for i := 0; b.Loop(); i++ {
		if _, ok := f.recall(notes[i%len(notes)]).Entry.Prove(f.mirror, f.tip.Tree()); !ok {
			b.Fatal("no proof")
		}
	}
	b.ReportMetric(float64(taking.Microseconds())/benchHeads, "µs-to-take/head")
	b.ReportMetric(float64(f.shelf.size())/benchHeads, "bytes/head")
}
