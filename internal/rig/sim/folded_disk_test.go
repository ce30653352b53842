package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/rig/stored"
	"keelstone.example/treepollen/internal/shared/directory"
)

// What stays of a head is the hashes between it and its neighbours, so it is less the closer they are.
func TestFoldingFreesTheDiskAndLeavesTheProofs(t *testing.T) {
	const heads, over = 600, 10 * time.Minute
	for _, c := range []struct {
		name              string
		entriesApart      float64
		mostBytesForAHead int64
	}{
		{"ten heads of each size", 0.1, 60},
		{"five entries apart, as at 10^9 heads a month", 5, 160},
		{"a million entries apart", 1e6, 700},
	} {
		t.Run(c.name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{
					Origin: "example.com/log", Size: 1e9, Rate: c.entriesApart * heads / over.Seconds(), Interval: time.Second, Timestamped: true,
				})
				log.Set(simlog.Frozen)
				w := newWorld(t, 3, 3, directory.Timing{Window: 2 * over}, sim.Log{Log: log, HeadsPerHour: 10_000})
				for _, name := range w.auditors {
					stored.Into(w.Disk(name), stored.Config{Directory: w.Directory(), Log: log, Heads: heads, Over: over})
				}
				var sizes []int64
				for _, ago := range []time.Duration{over, over / 2, over / 4} {
					sizes = append(sizes, log.SizeAt(time.Now().Add(-ago)))
				}
				disk := w.Disk(w.auditors[0])
				full := disk.Size()
				time.Sleep(3 * over)
				w.startBusy()
				w.everyAuditor(time.Minute, "has folded all", func(name string) bool { return isEmpty(w.Disk(name), kv.SpaceListing) })
				if t.Logf("%d bytes for each head, and %d after folding", full/heads, disk.Size()/heads); disk.Size() > c.mostBytesForAHead*heads {
					t.Errorf("that is more than %d", c.mostBytesForAHead)
				}
				log.Set(simlog.Dark)
				for _, size := range sizes {
					rival := log.Fork(fmt.Sprint(size), size-1).Sign(size)
					w.mustGive(w.relays[0], rival)
					w.exposed(10*time.Second, rival)
				}
			})
		})
	}
}

func isEmpty(store kv.Store, space byte) bool {
	empty := true
	store.Scan(kv.Key(space), kv.End(kv.Key(space)), func(_, _ []byte) bool {
		empty = false
		return false
	})
	return empty
}
