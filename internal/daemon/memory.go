package daemon

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/kv"
)

const (
	// relayMemoryLimit leaves room in 256 MiB for what the Go runtime does not
	// count, chiefly the pages of the binary itself.
	relayMemoryLimit = 176 << 20
	// A node has room for collectEvery of its garbage, but at least quietRoom,
	// and at most twice Go's default, or extraRoom more than that default.
	collectEvery = 5 * time.Second
	quietRoom    = 8 << 20
	extraRoom    = 16 << 20
)

// limitMemory sets a relay's limit, unless the operator has set one.
func limitMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(relayMemoryLimit)
	}
}

// gcPercent is the room for garbage, as a percentage of a live heap, for a node
// that allocates so many bytes a second.
func gcPercent(live, rate float64) int {
	room := max(quietRoom, min(rate*collectEvery.Seconds(), 2*live, live+extraRoom))
	return int(math.Ceil(100 * room / live))
}

// fitMemory makes a node's memory follow its work, measured by how fast it
// allocates. Go's default would double all that the store caches, however
// idle the node. It acts after each collection, and so needs no timer.
func fitMemory(ctx context.Context, store *kv.Disk) error {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	collected := clock.NewSignal()
	for metrics.Read(heap); ; {
		since, before := time.Now(), heap[1].Value.Uint64()
		runtime.AddCleanup(new(*byte), clock.Signal.Raise, collected)
		select {
		case <-ctx.Done():
			return nil
		case <-collected:
		}
		metrics.Read(heap)
		rate := float64(heap[1].Value.Uint64()-before) / time.Since(since).Seconds()
		store.LimitCache(int(rate))
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(gcPercent(float64(heap[0].Value.Uint64()), rate))
		}
	}
}
