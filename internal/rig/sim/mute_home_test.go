package sim_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

func TestAHomeThatCanMakeNoCopiesKeepsNoHeadFromItsReceipt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 4, simlog.RFC6962)
		var cut atomic.Int64
		w.Prepare = func(env *host.Env) {
			self := env.Self
			env.Net = walled{env.Net, func(string, string) bool { return cut.Load() > 0 && self == w.auditors[cut.Load()] }}
		}
		w.BootAll()
		exit := w.bareExit(w.relays[0])
		for mute := range int64(3) {
			cut.Store(mute + 1)
			time.Sleep(20 * time.Second)
			for _, h := range w.oldHeads(log, 1000+mute, 300, 4) {
				done := make(chan []byte, 1)
				for tries := 1; ; tries++ {
					exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(h.Bytes()), Done: func(r []byte) { done <- r }})
					if <-done != nil {
						break
					} else if tries == 20 {
						t.Fatalf("while %s reaches nobody, %d offers of size %d got no receipt", w.auditors[mute+1], tries, h.Size())
					}
					time.Sleep(time.Second)
				}
			}
		}
	})
}
