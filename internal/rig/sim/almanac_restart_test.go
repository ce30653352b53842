package sim_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// A slowDisk takes so long for each read of a page's header, or of all of it.
type slowDisk struct {
	blobs.Store
	read time.Duration
}

func (d slowDisk) ReadAt(name string, p []byte, offset int64) error {
	time.Sleep(d.read)
	return d.Store.ReadAt(name, p, offset)
}

func TestNoHeadOfAPageGoesUpWhileRelaysRestart(t *testing.T) {
	for name, count := range map[string]int{"one": 1, "all": 8} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var watched atomic.Pointer[head.Head]
				w, _, heads := pagedWorld(t, 8, simlog.Tiles, func(w *world) {
					w.Net.Delay = 40 * time.Millisecond
					w.Net.Tap = func(from, _, method string, message []byte) {
						if h := watched.Load(); h != nil && bytes.Contains(message, h.Bytes()) {
							t.Errorf("%s sends the head in %s", from, method)
						}
					}
				})
				w.untilAllHaveThePage(heads[0])
				time.Sleep(time.Minute)
				w.Prepare = func(env *host.Env) { env.Pages = slowDisk{blobs.In(env.Store), time.Second} }
				for _, name := range w.relays[:count] {
					w.Crash(name)
				}
				watched.Store(&heads[0])
				w.Boot(w.relays[0])
				var booted atomic.Bool
				go func() {
					defer booted.Store(true)
					for _, name := range w.relays[1:count] {
						w.Boot(name)
					}
				}()
				relay := w.Node(w.relays[0]).Relay
				w.Within(30*time.Second, "the head is durable, with its proof", func() bool {
					pollen := relay.Pollen()
					if pollen == nil {
						pollen = new(intake.Pollen)
					}
					results, ticket := relay.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: heads[:1], Pollen: pollen})
					if ticket != "" {
						t.Error("the head needs a receipt")
					}
					return results[0].Status == api.Durable && results[0].Proof != nil
				})
				w.Within(time.Minute, "all have started", booted.Load)
				time.Sleep(time.Minute)
			})
		})
	}
}
