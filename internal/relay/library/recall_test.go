package library

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/relay/intake"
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
	serial uint64
	// checks counts those of signatures.
	checks atomic.Int64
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
		env.Directory = directory.NewLive(c.Directory().WithVerifier(f.verify), nil)
		f.Library = New(env, ledger.New(env, ledger.Options{}))
		return nil
	})
	close(f.shelf.checked)
	epoch := f.sim.Config().Epoch
	f.bound = must.Get(past.Bind(past.Config{
		Folder: tb.TempDir(), Logs: f.logs(), Sims: []*simlog.Log{f.sim}, From: epoch.Add(-time.Duration(heads) * time.Second), To: epoch, Room: 1 << 40,
	}))
	f.tip = must.Get(f.logs().Open(f.aged(-600)))
	f.mirror = f.public.Mirrors.Of(f.tip.LogID())
	return f
}

func (f *fixture) verify(key ed25519.PublicKey) func(message, signature []byte) bool {
	verify := quickverify.Ed25519(key)
	return func(message, signature []byte) bool {
		f.checks.Add(1)
		return verify(message, signature)
	}
}

func (f *fixture) logs() *head.Logs { return f.env.Directory.Get().Logs() }

func (f *fixture) aged(seconds int) []byte {
	return f.sim.HeadAt(f.sim.Config().Epoch.Add(-time.Duration(seconds) * time.Second)).Note
}

func (f *fixture) page(p almanac.Page) []byte {
	page := make([]byte, p.Bytes)
	must.Do(blobs.NewFolder(f.bound.Folder).ReadAt(p.Digest.String(), page, 0))
	return page
}

// list gives the contents to a relay whose mirror is on a branch.
func (f *fixture) list(branch *simlog.Branch) {
	v, tip := f.bound.Volumes[0], must.Get(f.logs().Open(branch.Sign(f.tip.Size()).Note))
	f.mirror.Adopt(tip)
	f.mirror.Graft(mirror.Bridge{From: branch.Tree(v.End.N), To: tip.Tree(), Proof: branch.Proof(v.End.N, tip.Size())})
	f.publish(v.Labels)
}

func (f *fixture) publish(labels []almanac.Label) *catalog {
	v := f.bound.Volumes[0]
	f.serial++
	f.adopt(&almanac.Contents{Title: almanac.Title{Log: v.Log.ID(), Version: almanac.Version{Serial: f.serial}, End: v.End}, Labels: labels})
	return f.open()
}

// stockUp gives it the pages too.
func (f *fixture) stockUp(branch *simlog.Branch) {
	for _, p := range f.bound.Pages() {
		must.Do(f.store(f.tip.Log(), f.page(p)))
	}
	f.list(branch)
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

func (f *fixture) aimAt(h head.Head) { f.Aim(&intake.Pollen{Grains: []intake.Grain{{Head: h}}}) }

func TestHeadsAreProvenToPollenBeforeAtAndAfterTheAlmanacsEnd(t *testing.T) {
	const heads = 2500
	f := newFixture(t, heads)
	f.stockUp(f.sim.Branch)
	labels := f.bound.Volumes[0].Labels
	end, boundary := f.bound.Volumes[0].End.N, labels[almanac.At(labels, f.bound.Volumes[0].End.N-1000*115)].Range.Hi()
	for _, size := range []int64{f.tip.Size(), end + 1, end, end - 1, end - 115, boundary + 1, boundary, boundary - 1, boundary - 40_001} {
		pollen := must.Get(f.logs().Open(f.sim.Sign(size).Note))
		f.mirror.Graft(mirror.Bridge{From: pollen.Tree(), To: f.tip.Tree(), Proof: f.sim.Proof(size, f.tip.Size())})
		for _, aim := range []head.Head{f.tip, pollen} {
			f.aimAt(aim)
			for age := 0; age < heads; age += 7 {
				e := f.recall(f.aged(age)).Entry
				proof, ok := e.Prove(f.mirror, pollen.Tree())
				if ok != (e.Tree.N <= size) || ok && head.CheckConsistency(e.Tree, pollen.Tree(), proof) != nil {
					t.Fatalf("from %d to %d, the proof is %v, %t", e.Tree.N, size, proof, ok)
				}
			}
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
	newStock(f.Library).plan(f.open(), true)
	f.aimAt(f.tip)
	for i := 0; b.Loop(); i++ {
		if _, ok := f.recall(notes[i%len(notes)]).Entry.Prove(f.mirror, f.tip.Tree()); !ok {
			b.Fatal("no proof")
		}
	}
	b.ReportMetric(float64(taking.Microseconds())/benchHeads, "µs-to-take/head")
	b.ReportMetric(float64(f.shelf.size())/benchHeads, "bytes/head")
}

// Hand-ins under two pollens overlap at a busy relay, and the mirror's store is slow.
func TestProofsToTheLastPollenStillNeedNoMirror(t *testing.T) {
	f := newFixture(t, 40)
	f.stockUp(f.sim.Branch)
	last := must.Get(f.logs().Open(f.aged(-500)))
	f.mirror.Graft(mirror.Bridge{From: last.Tree(), To: f.tip.Tree(), Proof: f.sim.Proof(last.Size(), f.tip.Size())})
	for _, aim := range []head.Head{last, f.tip, last, f.tip} {
		f.aimAt(aim)
	}
	e := f.recall(f.aged(7)).Entry
	for _, to := range []head.Head{last, f.tip} {
		if proof, ok := e.Prove(nil, to.Tree()); !ok || head.CheckConsistency(e.Tree, to.Tree(), proof) != nil {
			t.Errorf("the proof to %d is %v, %t", to.Size(), proof, ok)
		}
	}
	if !e.IsOn(f.mirror) {
		t.Error("the head is not on the branch")
	}
}
