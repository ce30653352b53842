package mirror

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/simlog"
)

// BenchmarkAnswers times a mirror of 10^9 entries with an hour of a busy log.
// Recent sizes are in memory; the others come from the store and are verified.
func BenchmarkAnswers(b *testing.B) {
	const start, hour = 1e9, 115 * 3600
	w := newWorld(b, logURL, simlog.Config{Size: start})
	disk, err := kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	defer disk.Close()
	w.Logs = w.log.Transport("relay-0")
	env := w.Start("relay-0", func(host.Env) func(context.Context) { return nil })
	env.Store = disk
	log := env.Directory.Get().Logs().All()[0]
	m := NewSet(env, Options{}).Of(log.ID())
	p := newPoller(m)
	p.poll(b.Context(), log, time.Now())
	w.log.Grow(hour)
	p.poll(b.Context(), log, time.Now().Add(time.Minute))
	m.show()

	for name, reach := range map[string]int64{"recent": 2000, "hour": hour} {
		b.Run("RootAt/"+name, func(b *testing.B) {
			for b.Loop() {
				if _, ok := m.RootAt(start + hour - rand.Int64N(reach)); !ok {
					b.Fatal("unknown size")
				}
			}
		})
		b.Run("Prove/"+name, func(b *testing.B) {
			for b.Loop() {
				if _, ok := m.Prove(start+hour-rand.Int64N(reach), start+hour); !ok {
					b.Fatal("no proof")
				}
			}
		})
	}
}

// TestCostOfAKeptSize keeps 1,000 sizes at several distances, and trims the rest.
func TestCostOfAKeptSize(t *testing.T) {
	skipUnlessLong(t)
	for distance, limit := range map[int64]int64{1: 40, 10: 200, 115: 300, 345: 400, 3450: 520} {
		bubble.Test(t, func(t *testing.T) {
			const sizes = 1000
			w := newWorld(t, logURL, simlog.Config{Size: 1 << 30})
			w.Amend(func(spec *directory.Spec) { spec.Timing.Poll = time.Hour })
			relay := w.start("relay-0")
			w.log.Grow(sizes * distance)
			for i := range int64(sizes) {
				relay.Keep(1<<30 + i*distance + rand.Int64N(distance))
			}
			wait(3 * time.Hour)
			perSize := relay.env.Store.Size() / sizes
			if t.Logf("every %d entries: %d bytes a size", distance, perSize); perSize > limit {
				t.Fail()
			}
		})
	}
}
