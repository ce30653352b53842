package witness_test

import (
	"net/http"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAPledgeOutlivesNewDisksInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 120})
		n := sim.New(t, 4, 1, sim.Log{Log: log})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 120)
		fork := log.Fork("fork", 110).Lead(10)
		for _, name := range append(n.Names(directory.Relay), subject) {
			if name == subject {
				log.Show(fork, subject)
			}
			wipe(n, name)
			n.Within(time.Minute, name+" is ready", func() bool { return n.Request(name, http.MethodGet, "/readyz", nil).Code == http.StatusOK })
		}
		expectRefused(t, n, fork, 30*time.Second)
	})
}
