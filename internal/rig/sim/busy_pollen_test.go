package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// busyLogStalls runs a log that shows every poll another size, and reports if its pollen stands for ten intervals.
func busyLogStalls(t *testing.T, api simlog.API, auditors, quorum int, poll time.Duration) error {
	log := simlog.New(simlog.Config{Origin: "example.com/log", API: api, Size: 1001, Rate: 1013, Interval: poll / 20})
	w := newWorld(t, 3, auditors, directory.Timing{Poll: poll}, sim.Log{Log: log, HeadsPerHour: 72000})
	w.Amend(func(spec *directory.Spec) { spec.Quorum = quorum })
	for _, name := range w.all { // Each auditor begins at another size.
		w.Boot(name)
		time.Sleep(poll / time.Duration(auditors))
	}
	time.Sleep(5 * poll)
	for range 3 {
		before, size := w.pollenOfFirstLog(w.relays[0]).Size(), log.Head().Size
		time.Sleep(10 * poll)
		w.checkFollowedPast(size)
		if w.pollenOfFirstLog(w.relays[0]).Size() <= before {
			return fmt.Errorf("the pollen stands at %d, and the log has %d", before, log.Head().Size)
		}
	}
	return nil
}

// checkFollowedPast fails unless every auditor's branch is longer than size, and none sees a fork.
func (w *world) checkFollowedPast(size int64) {
	w.t.Helper()
	for _, name := range w.auditors {
		if status := w.logStatus(name); status.Size <= size || status.Forks > 0 {
			w.t.Errorf("%s has not followed the log past %d: %+v", name, size, status)
		}
	}
}

func TestThePollenOfABusyLogGetsALargeQuorum(t *testing.T) {
	for _, c := range []struct {
		auditors, quorum int
		poll             time.Duration
	}{{5, 4, 2 * time.Second}, {8, 6, 2 * time.Second}, {5, 4, 10 * time.Second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				if err := busyLogStalls(t, simlog.Tiles, c.auditors, c.quorum, c.poll); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestThePollenOfABusyLogWithoutTilesKeepsMoving(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if err := busyLogStalls(t, simlog.RFC6962, 3, 2, 2*time.Second); err != nil {
			t.Error(err)
		}
	})
}

func TestThePollenOfABusyLogGetsAQuorumAboveEight(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if err := busyLogStalls(t, simlog.Tiles, 12, 11, 2*time.Second); err != nil {
			t.Error(err)
		}
	})
}

func TestEveryAuditorCosignsTheSameHeadsOfABusyLog(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				if err := busyLogStalls(t, kind, 8, 8, 2*time.Second); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
