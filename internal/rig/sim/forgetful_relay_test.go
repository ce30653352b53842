package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestARelaysRestartForgetsNoneOfItsCrowd(t *testing.T) {
	for name, restarts := range map[string]bool{"running on": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 3, 1, simlog.Tiles)
				w.BootAll()
				relay, fork := w.relays[0], oldFork(log, 5000)
				w.mustGive(relay, fork)
				w.Crowd(relay, mix.CrowdSize-10)
				if time.Sleep(10 * time.Second); restarts {
					w.Boot(relay)
					w.Within(time.Minute, "the relay is ready", func() bool { return w.answersReady(relay) })
				}
				w.Crowd(relay, mix.CrowdSize-10)
				var late error
				if time.Sleep(10 * time.Minute); !w.Proves(w.auditors[0], w.Open(fork.Note)) {
					late = errors.New("the fork is not out, though 80 clients have come after it")
				}
				if restarts {
					knownbug.Expect(t, "K179", late)
				} else if late != nil {
					t.Error(late)
				}
				w.Crowd(relay, 2*mix.CrowdSize)
				w.exposed(time.Minute, fork)
			})
		})
	}
}

func TestARelaysRestartLosesNoForkThatGotRetry(t *testing.T) {
	for name, restarts := range map[string]bool{"running on": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 4, 1, simlog.Tiles)
				relay, fork := w.relays[0], oldFork(log, 5000)
				if w.Boot(relay); w.give(relay, fork) != api.Retry {
					t.Fatal("a relay that has met no peer did not say retry")
				}
				if time.Sleep(2 * time.Second); restarts {
					w.Boot(relay)
				}
				for _, name := range slices.Concat(w.relays[1:], w.auditors) {
					w.Boot(name)
				}
				w.Within(time.Minute, "the relay is ready", func() bool { return w.answersReady(relay) })
				w.Crowd(relay, 2*mix.CrowdSize)
				if time.Sleep(10 * time.Minute); !w.Proves(w.auditors[0], w.Open(fork.Note)) {
					t.Error("the fork is not out, though a crowd has come after it")
				}
			})
		})
	}
}
