package sim_test

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARetiredLogIsFollowedFromItsPin(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.Amend(retire)
		w.Amend(pinning(log.Tree(200)))
		w.BootAll()
		fork := log.Fork("victim", 250).Sign(300)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
		w.allFind(time.Minute, fork, api.Conflicting)
	})
}

func TestAPinBindsAWitnessCallThatComesBeforeTheFirstPoll(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
		log.Set(simlog.Dark)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.Amend(pinning(log.Tree(300)))
		w.BootAll()
		if w.cosign(w.auditors[0], log.Fork("fork", 100), 400) {
			t.Fatal("a head off the pin is cosigned")
		}
		w.mustCosign(w.auditors[0], log.Branch, 500)
	})
}

func TestAWrongPinIsAProblemUntilItIsMendedOrRemoved(t *testing.T) {
	for name, removed := range map[string]bool{"mended": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true})
				w.Amend(pinning(log.Fork("wrong", 100).Tree(300)))
				w.BootAll()
				auditor := w.auditors[0]
				if w.cosign(auditor, log.Branch, 500) {
					t.Fatal("a head off the pin is cosigned")
				}
				if time.Sleep(time.Minute); !strings.Contains(w.Status(auditor).Problem, "pin") {
					t.Errorf("the problem is %q", w.Status(auditor).Problem)
				}
				change := pinning(log.Tree(300))
				if removed {
					change = func(spec *directory.Spec) { spec.Logs[0].Pin = "" }
				}
				w.amend(auditor, change)
				w.everyAuditor(time.Minute, "the log is cosigned", func(name string) bool { return w.cosign(name, log.Branch, 500) })
			})
		})
	}
}

func TestAPinAboveTheTipStopsNoBranchThatHasBegun(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		called := w.auditors[0]
		w.mustCosign(called, log.Branch, 600)
		w.everyAuditor(time.Minute, "has begun", func(name string) bool { return w.logStatus(name).Size == 600 })
		w.amend(called, pinning(log.Tree(650)))
		time.Sleep(5 * time.Second)
		w.mustCosign(called, log.Branch, 700)
		w.everyAuditor(time.Minute, "goes on", func(name string) bool { return w.logStatus(name).Size == 700 })
	})
}
