package daemon

import (
	"context"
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
	// quietHeap, with those pages and the runtime's own, keeps an idle node under 64 MiB.
	quietHeap = 24 << 20
	// A busier node takes room for collectEvery of garbage, but at most
	// extraRoom more than Go's default.
	collectEvery = 5 * time.Second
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
	room := max(quietHeap-live, min(rate*collectEvery.Seconds(), live+extraRoom), live/8)
	return int(100 * room / live)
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
