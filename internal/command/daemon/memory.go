package daemon

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
)

const (
	// A node has room for collectEvery of its garbage, but at least quietRoom,
	// and at most twice Go's default, or extraRoom more than that default.
	collectEvery = 5 * time.Second
	quietRoom    = 8 << 20
	extraRoom    = 16 << 20
	// A collection costs as much as is live, so a quiet relay with the almanac would spend a tenth of its CPU on quietRoom.
	leastRoomShare = 0.4
	// rateSpan is long enough that one flush or compaction of the store does not count as load.
	rateSpan = 10 * time.Second
)

// limitMemory returns a relay's limit. It sets the default, unless the operator has set one.
func limitMemory() int64 {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(host.DefaultMemory - kv.OutsideGoHeap)
	}
	if limit := debug.SetMemoryLimit(-1); limit < math.MaxInt64-kv.OutsideGoHeap {
		return limit + kv.OutsideGoHeap
	}
	return host.DefaultMemory
}

// gcPercent is the room for garbage, as a percentage of a live heap, for a node
// that allocates so many bytes a second.
func gcPercent(live, rate float64) int {
	room := max(quietRoom, live*leastRoomShare, min(rate*collectEvery.Seconds(), 2*live, live+extraRoom))
	return int(math.Ceil(100 * room / live))
}

// nextRate moves a rate of allocation on by a time in which so many bytes were allocated.
func nextRate(rate, bytes float64, elapsed time.Duration) float64 {
	span := max(elapsed, rateSpan)
	return (bytes + rate*(span-elapsed).Seconds()) / span.Seconds()
}

// fitMemory makes a node's memory follow its work, measured by how fast it
// allocates. Go's default would double all that the store caches, however
// idle the node. It acts after each collection, so an idle node needs no timer.
func fitMemory(ctx context.Context, store *kv.Disk) error {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	collected, rate := clock.NewSignal(), 0.0
	for metrics.Read(heap); ; {
		since, before := time.Now(), heap[1].Value.Uint64()
		runtime.AddCleanup(new(*byte), clock.Signal.Raise, collected)
		// Once a load has ended, the room that it was given would take minutes to fill.
		var ended <-chan time.Time
		if rate*collectEvery.Seconds() > quietRoom {
			ended = time.After(rateSpan)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ended:
			runtime.GC()
			<-collected
		case <-collected:
		}
		metrics.Read(heap)
		rate = nextRate(rate, float64(heap[1].Value.Uint64()-before), time.Since(since))
		store.LimitCache(int(rate))
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(gcPercent(float64(heap[0].Value.Uint64()), rate))
		}
	}
}
