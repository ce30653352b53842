package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

func TestAFloodOnASlowUplinkShowsNoPendingHeadToHeirs(t *testing.T) {
	needLong(t)
	for name, count := range map[string]int64{"no flood": 0, "a flood": 450} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 4, 1, simlog.Tiles)
				owner := w.relays[0]
				var perSecond atomic.Int64
				w.Prepare = func(env *host.Env) {
					if env.Self == owner {
						// The road opens only with the slow link, so that the flood is still there.
						isClosed := func(_, method string) bool { return method == runner.StreamName && perSecond.Load() == 0 }
						env.Net = walled{&uplink{Network: env.Net, perSecond: &perSecond}, isClosed}
					}
				}
				w.BootAll()
				time.Sleep(15 * time.Second)
				var flood []head.Head
				for i := range count {
					flood = append(flood, w.Open(log.Sign(2_000_001+i, strings.Repeat("x", 20_000)).Note))
				}
				for part := range slices.Chunk(flood, 25) {
					w.HandInAll(owner, sim.Client(1), part...)
				}
				time.Sleep(10 * time.Second)
				for _, name := range w.relays {
					w.Crowd(name, mix.CrowdSize)
				}
				time.Sleep(10 * time.Second) // The flood has had its crowd, and the victim gets none.
				w.mustGive(owner, oldFork(log, 5000))
				perSecond.Store(10_000)
				time.Sleep(8 * time.Minute)
				var symptom error
				for _, heir := range w.relays[1:] {
					if w.counted(heir, "treepollen_custody_inherited_total") > 0 {
						symptom = fmt.Errorf("%s has opened the parcels of a live relay, where a head awaits its crowd", heir)
					}
				}
				if count > 0 {
					knownbug.Allow(t, "U3", symptom)
				} else if symptom != nil {
					t.Error(symptom)
				}
			})
		})
	}
}
