package home

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/replica"
)

// BenchmarkARelayTakesAProvenHead pushes them 16 at a time.
func BenchmarkARelayTakesAProvenHead(b *testing.B) {
	sim := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e9})
	c := hosttest.New(b, 3, 3, head.LogConfig{Origin: sim.Origin(), Key: sim.Key()})
	holderOf := func(name string) (k *Holder) {
		c.Start(name, func(env host.Env) func(context.Context) {
			store := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler)))
			b.Cleanup(func() { must.Do(store.Close()) })
			env.Store, env.Directory = store, directory.NewLive(c.Directory().WithVerifier(quickverify.Ed25519), nil)
			k = NewHolder(env)
			return nil
		})
		return k
	}
	records, random := make([]replica.Record, b.N), rand.New(rand.NewPCG(1, 1))
	for i := range records {
		h := must.Get(c.Directory().Logs().Open(sim.Sign(1 + random.Int64N(9e8)).Note))
		records[i] = recordOf(Judged{Head: h, Bridge: &mirror.Bridge{From: h.Tree(), To: sim.Tree(1e9), Proof: sim.Proof(h.Size(), 1e9)}})
	}
	relay, stamped := holderOf("relay-0"), holderOf("auditor-0").stamp(records)
	b.ReportAllocs()
	b.ResetTimer()
	for some := range slices.Chunk(stamped, 16) {
		must.Get(relay.serveKeep(b.Context(), "auditor-0", push{Records: some, Unhurried: true}))
	}
}
