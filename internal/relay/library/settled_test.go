package library

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func BenchmarkRecallSettled(b *testing.B) {
	f := newFixture(b, 1)
	f.mirror.Adopt(f.tip)
	var window []feed.Entry
	for age, to := 0, f.tip.Tree(); age < benchHeads; age++ { // Each has the short bridge with which it was published.
		h := must.Get(f.logs().Open(f.aged(age)))
		window = append(window, ledger.Public{Head: h, Bridge: &mirror.Bridge{From: h.Tree(), To: to, Proof: f.sim.Proof(h.Size(), to.N)}}.Entry())
		to = h.Tree()
	}
	notes, began := f.ofEveryAge(), time.Now()
	for some := range slices.Chunk(window, 256) {
		var heads []ledger.Public
		for _, e := range some {
			h, bridge, err := entry.Open(f.logs(), e)
			must.Do(err)
			heads = append(heads, ledger.Public{Head: h, Bridge: bridge, Marks: feed.Settled})
		}
		f.public.KeepHeads(heads)
	}
	taking := time.Since(began)
	for i := 0; b.Loop(); i++ {
		h := f.recall(notes[i%len(notes)]).Head
		if proof, _ := f.mirror.Prove(h.Size(), f.tip.Size()); head.CheckConsistency(h.Tree(), f.tip.Tree(), proof) != nil {
			b.Fatal("no proof")
		}
	}
	b.ReportMetric(float64(taking.Microseconds())/benchHeads, "µs-to-take/head")
	b.ReportMetric(float64(f.env.Store.Size())/benchHeads, "bytes/head")
}
