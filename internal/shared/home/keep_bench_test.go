package home

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// BenchmarkKeep gives the CPU of three auditors and three relays for a proven head, at 2,500 a second.
// At more, a home would pass maxWaiting, and relays would pull. The relays' part is what they take beyond deaf ones,
// which store nothing. Give it -benchtime 30000x.
func BenchmarkKeep(b *testing.B) {
	sim := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e9})
	config := head.LogConfig{Origin: sim.Origin(), Key: sim.Key()}
	logs, random := must.Get(head.NewLogs([]head.LogConfig{config})).WithVerifier(quickverify.Ed25519), rand.New(rand.NewPCG(1, 1))
	var heads []Judged
	for _, relays := range []struct {
		name   string
		budget int64
	}{{"deaf", 0}, {"with room", 8 << 30}, {"full", 48 << 20}} {
		b.Run(relays.name, func(b *testing.B) {
			if b.N == 1 {
				return // That is only the first trial.
			}
			for len(heads) < b.N {
				h := must.Get(logs.Open(sim.Sign(1 + random.Int64N(9e8)).Note))
				heads = append(heads, Judged{Head: h, Bridge: &mirror.Bridge{From: h.Tree(), To: sim.Tree(1e9), Proof: sim.Proof(h.Size(), 1e9)}})
			}
			holders := holdersOnDisks(b, config, relays.budget)
			before, beat := must.Get(procstat.Read(os.Getpid())).CPU, time.NewTicker(20*time.Millisecond)
			b.ReportAllocs()
			b.ResetTimer()
			for i, batch := range slices.Collect(slices.Chunk(heads[:b.N], 50)) {
				<-beat.C
				if holders[fmt.Sprint("auditor-", i%Copies)].Keep(b.Context(), batch)[0].Outcome != Deposited {
					b.Fatal("a head has too few copies")
				}
			}
			time.Sleep(2 * postPause)
			b.ReportMetric(float64((must.Get(procstat.Read(os.Getpid())).CPU-before).Microseconds())/float64(b.N), "cpu-µs/head")
		})
	}
}

func holdersOnDisks(b *testing.B, log head.LogConfig, budget int64) map[string]*Holder {
	c, holders := hosttest.New(b, 3, 3, log), map[string]*Holder{}
	for _, name := range namesOf(slices.Concat(c.Directory().Relays(), c.Directory().Auditors())) {
		store := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler), kv.WithLargeCache(isAuditor(name))))
		b.Cleanup(func() { c.Crash(name); must.Do(store.Close()) })
		c.Start(name, func(env host.Env) func(context.Context) {
			env.Store, env.DiskBudget, env.Directory = store, budget, directory.NewLive(c.Directory().WithVerifier(quickverify.Ed25519), nil)
			if holders[name] = NewHolder(env); budget == 0 && !isAuditor(name) {
				keep.Handle(env.Mux, func(context.Context, string, push) (shortfall, error) { return shortfall{}, nil })
			}
			return holders[name].Run
		})
	}
	time.Sleep(mendPause) // They first compare.
	return holders
}
