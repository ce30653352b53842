package witness_test

import (
	"net/http"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestACallToAStartingAuditorStillShowsItsFork(t *testing.T) {
	for _, fault := range []string{"none", "an empty disk", "a crash after the call"} {
		t.Run(fault, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
				n := sim.New(t, 4, 3, sim.Log{Log: log})
				n.BootAll()
				time.Sleep(10 * time.Second)
				others := append(n.Names(directory.Relay), "auditor-1", "auditor-2")
				for _, name := range others {
					n.Crash(name)
				}
				if fault == "an empty disk" {
					n.SetDisk(subject, kv.NewMemory())
				}
				n.Boot(subject)
				time.Sleep(time.Second)
				fork := log.Fork("fork", 90).Sign(100)
				if code, body := addCheckpoint(n, 100, nil, fork.Note); code != http.StatusServiceUnavailable {
					t.Fatalf("got %d %q", code, body)
				}
				if fault == "a crash after the call" {
					n.Boot(subject)
				}
				for _, name := range others {
					n.Boot(name)
				}
				n.Within(time.Minute, "all prove the fork", sim.Every(n.Names(directory.Auditor), func(name string) bool { return n.Proves(name, n.Open(fork.Note)) }))
			})
		})
	}
}
