package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// unproven gives an error if a fork that every auditor holds has no evidence after ten minutes.
func (w *world) unproven(fork simlog.Head) error {
	w.t.Helper()
	w.held(time.Minute, fork)
	if time.Sleep(10 * time.Minute); !w.Proves(w.auditors[0], w.Open(fork.Note)) {
		return errors.New("the fork is held, but not proven after ten minutes")
	}
	return nil
}

func TestAnOldForkIsProvenThoughItsLogHasBegunToWithhold(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 100_000)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(5 * time.Minute) // Enough to fetch every tile.
		log.Set(simlog.Withhold)
		fork := oldFork(log, 12_345)
		w.giveAmongCrowds(fork)
		knownbug.Expect(t, "K187", w.unproven(fork))
		log.Set()
		w.exposed(10*time.Minute, fork)
	})
}

func TestTheLastOfFourRelaysGetsAnAcknowledgedForkOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 1, simlog.Tiles)
		w.BootAll()
		fork, last := oldFork(log, 5000), w.relays[1]
		w.mustGive(w.relays[0], fork)
		for _, name := range without(w.relays, last) {
			w.Crash(name)
		}
		w.Traffic([]string{last}, 5)
		var symptom error
		if time.Sleep(10 * time.Minute); !w.Proves(w.auditors[0], w.Open(fork.Note)) {
			symptom = errors.New("the fork is not out after ten minutes")
		}
		knownbug.Expect(t, "K186", symptom)
		w.Boot(w.relays[2])
		w.exposed(10*time.Minute, fork)
	})
}

func TestARestartedAuditorGetsReadyWhileMostAuditorsAreDead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 3, 4, simlog.Tiles)
		w.BootAll()
		time.Sleep(time.Minute)
		name, dead := w.auditors[0], w.auditors[1:]
		for _, other := range dead {
			w.Crash(other)
		}
		w.Boot(name)
		var symptom error
		if time.Sleep(3 * time.Minute); !w.answersReady(name) {
			symptom = fmt.Errorf("beside all relays, it is unready after three minutes: %s", w.Status(name).Problem)
		}
		knownbug.Expect(t, "K199", symptom)
		for _, other := range dead {
			w.Boot(other)
		}
		w.everyAuditor(2*time.Minute, "is ready once all are back", w.answersReady)
	})
}
