package sim_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTheWitnessedHeadsOfALogWithoutAURLAreProvenToClients(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true}).startBusy()
		var heads []simlog.Head
		for old := int64(0); len(heads) < 30; time.Sleep(5 * time.Second) {
			h := log.Grow(37)
			call := fmt.Appendf(nil, "old %d\n", old)
			if old > 0 {
				for _, hash := range log.Proof(old, h.Size) {
					call = fmt.Appendf(call, "%s\n", hash)
				}
			}
			for _, name := range w.auditors {
				if got := w.Request(name, http.MethodPost, "/add-checkpoint", fmt.Appendf(call, "\n%s", h.Note)); got.Code != http.StatusOK {
					t.Fatalf("%s answers %d %s", name, got.Code, got.Body)
				}
			}
			heads, old = append(heads, h), h.Size
		}
		for _, h := range heads {
			if got := w.follow(w.relays[0], w.Open(h.Note), 30*time.Second); got.State != api.Consistent {
				t.Errorf("the head of size %d is %q", h.Size, got.State)
			}
		}
	})
}
