package kv

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// hungAfter is how long one operation on one file may take. A busy disk, whose operations
	// queue but return, stays far below it. With a lease on top, it is well within ten minutes.
	hungAfter = 45 * time.Second
	ticks     = 9
)

// watchdog finds an operation that never returns. It counts its own ticks and reads no clock,
// so the time for which the process was paused counts for nothing.
type watchdog struct {
	tick atomic.Int64
	// running counts the operations under way, by the tick at which they began.
	running [ticks + 1]atomic.Int32
}

// begin counts an operation until the caller adds -1 to the result.
func (w *watchdog) begin() *atomic.Int32 {
	count := &w.running[w.tick.Load()%(ticks+1)]
	count.Add(1)
	return count
}

// run returns an error once an operation has hung, or nil when ctx ends.
func (w *watchdog) run(ctx context.Context) error {
	for clock.Sleep(ctx, hungAfter/ticks) {
		if w.running[(w.tick.Load()+1)%(ticks+1)].Load() > 0 {
			return fmt.Errorf("the disk hangs: a read, write or sync has not returned for %v", hungAfter)
		}
		w.tick.Add(1)
	}
	return nil
}
