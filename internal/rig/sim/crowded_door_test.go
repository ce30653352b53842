package sim_test

import (
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// Four relays have no margin, so each of these hand-ins waits for neighbours, or finds no room to.
func TestThePollenMovesOnWhileMoreHandInsComeThanMayWaitForNeighbours(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.Net.Delay = 100 * time.Millisecond
		w.BootAll()
		door, flooder := w.relays[0], w.NewClient()
		isPollen := func(h simlog.Head) func() bool {
			return func() bool {
				grain, _ := w.Node(door).Relay.Pollen().Of(w.Open(h.Note).LogID())
				return grain.Head.Size() == h.Size
			}
		}
		w.Within(time.Minute, "the first head is pollen", isPollen(log.Head()))
		settled := w.Open(log.Head().Note)
		var flooding sync.WaitGroup
		t.Cleanup(flooding.Wait)
		flooding.Go(func() {
			for clock.Sleep(t.Context(), time.Millisecond) {
				flooding.Go(func() { w.HandIn(door, flooder, settled) })
			}
		})
		time.Sleep(time.Second)
		w.Within(30*time.Second, "the next head is pollen", isPollen(log.Grow(77)))
	})
}
