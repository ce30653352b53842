package sim_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// replaceWhileUnlisted gives nodes new disks for as long as each says ready, and then lists the log again.
// It returns the problem that stopped it, and how many auditors have an old head in the end.
func replaceWhileUnlisted(t *testing.T, auditors int, absence time.Duration, first, second directory.Role) (problem string, copies int) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize})
	w := newWorld(t, 3, auditors, directory.Timing{Window: time.Hour}, sim.Log{Log: log}).startBusy()
	old := signOld(log.Branch, 123_457)
	w.mustGive(w.relays[0], old)
	w.held(time.Minute, old)
	time.Sleep(time.Minute)
	opened, logs := w.Open(old.Note), w.Directory().Spec().Logs
	log.Set(simlog.Dark)
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = nil })
	time.Sleep(20 * time.Second)
	for _, name := range slices.Concat(w.Names(first), w.Names(second)) {
		w.wipe(name)
		if time.Sleep(time.Minute); !w.answersReady(name) {
			problem = w.Status(name).Problem
			break
		}
	}
	if absence > 0 {
		w.Within(absence, "every node is ready without the log", sim.Every(w.all, w.answersReady))
	}
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
	w.Within(time.Minute, "every node is ready", sim.Every(w.all, func(name string) bool {
		return w.Status(name).Directory == w.Directory().Serial() && w.answersReady(name)
	}))
	time.Sleep(10 * time.Second)
	return problem, w.copies(opened)
}

func TestNewDisksInTurnStopShortOfTheLastCopiesOfAnUnlistedLog(t *testing.T) {
	for _, absence := range []time.Duration{0, time.Hour} {
		t.Run(absence.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				if problem, copies := replaceWhileUnlisted(t, 3, absence, directory.Auditor, directory.Relay); !strings.Contains(problem, "list it again") || copies != 3 {
					t.Errorf("%d auditors have the head, and the last said %q", copies, problem)
				}
			})
		})
	}
}

func TestARelayOnANewDiskStopsShortOfTheSoleAuditorsCopiesOfAnUnlistedLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if problem, copies := replaceWhileUnlisted(t, 1, 0, directory.Relay, directory.Auditor); !strings.Contains(problem, "list it again") || copies != 1 {
			t.Errorf("%d auditors have the head, and the last node said %q", copies, problem)
		}
	})
}

func TestWithOneAuditorTheHeadsOfAnUnlistedLogOutliveNewDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var lost error
		if _, copies := replaceWhileUnlisted(t, 1, 0, directory.Auditor, directory.Relay); copies == 0 {
			lost = errors.New("the head is gone")
		}
		knownbug.Expect(t, "I6", lost)
	})
}
