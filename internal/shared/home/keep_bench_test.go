package home

import (
	"context"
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

// BenchmarkKeep gives the CPU of three auditors and three relays for a proven head, at 5,000 a second.
// The relays' part is what they take beyond deaf ones, which store nothing. Give it -benchtime 60000x.
func BenchmarkKeep(b *testing.B) {
	sim := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e9})
	config := head.LogConfig{Origin: sim.Origin(), Key: sim.Key()}
	logs, random := must.Get(head.NewLogs([]head.LogConfig{config})), rand.New(rand.NewPCG(1, 1))
	var heads []Judged
	for _, relays := range []struct {
		name   string
		budget int64
	}{{"deaf", 0}, {"with room", 8 << 30}, {"full", 80 << 20}} {
		b.Run(relays.name, func(b *testing.B) {
			for len(heads) < b.N {
				h := must.Get(logs.Open(sim.Sign(1 + random.Int64N(9e8)).Note))
				heads = append(heads, Judged{Head: h, Bridge: &mirror.Bridge{From: h.Tree(), To: sim.Tree(1e9), Proof: sim.Proof(h.Size(), 1e9)}})
			}
			home := holdersOnDisks(b, config, relays.budget)["auditor-0"]
			before, beat := must.Get(procstat.Read(os.Getpid())).CPU, time.NewTicker(10*time.Millisecond)
			b.ReportAllocs()
			b.ResetTimer()
			for batch := range slices.Chunk(heads[:b.N], 50) {
				if <-beat.C; home.Keep(b.Context(), batch)[0].Outcome != Deposited {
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
