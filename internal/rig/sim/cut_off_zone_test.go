package sim_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestACutOffZoneDoesNotQueueThePublicHeadsThatItTurnsAway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, paged := pagedWorld(t, 9, simlog.Tiles, func(w *world) {
			w.Amend(func(spec *directory.Spec) {
				for i, node := range spec.Nodes {
					spec.Nodes[i].Zone = fmt.Sprint("zone-", max(slices.Index(w.relays, node.Name)/3, slices.Index(w.auditors, node.Name)))
				}
			})
		})
		door, zone := w.relays[0], w.zone("zone-0", w.all)
		w.Net.Partition(func(a, b string) bool { return slices.Contains(zone, a) != slices.Contains(zone, b) })
		time.Sleep(2 * time.Second)

		const handIns, each = 600, 4
		mixed := w.mixed(door)
		var clients sync.WaitGroup
		for i := range handIns {
			client := w.NewClient()
			clients.Go(func() {
				for _, result := range w.HandInAll(door, client, paged[i%5*each:][:each]...) {
					if result.Status != api.Retry {
						t.Errorf("a head without copies in another zone gets %q", result.Status)
					}
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		clients.Wait()
		if got := w.mixed(door) - mixed; got > handIns*each/5 {
			t.Errorf("of %d public heads that got retry, %v were mixed", handIns*each, got)
		}

		fork := oldFork(log, 4_000_003)
		if got := w.give(door, fork); got != api.Retry {
			t.Errorf("a fork without copies in another zone gets %q", got)
		}
		w.Net.Partition(nil)
		w.exposed(10*time.Second, fork)
		w.Within(5*time.Second, "public heads are durable again", func() bool { return w.giveAll(door, paged)[api.Durable] == len(paged) })
	})
}
