package sim_test

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// passedByItsStandby has a sole auditor at size 1000, which has yet to learn that its key has pledged size 1501.
func passedByItsStandby(t *testing.T) (w *world, log *simlog.Log, auditor string) {
	log = simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
	w = newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log, NoURL: true})
	w.BootAll()
	w.mustCosign(w.auditors[0], log.Branch, 1000)
	time.Sleep(5 * time.Second)
	w.pledgeBeside(w.auditors[0], log.Sign(1501))
	return w, log, w.auditors[0]
}

func TestAnAuditorThatItsStandbyHasPassedGoesOnWithAnHonestLog(t *testing.T) {
	for name, size := range map[string]int64{"not called": 0, "called below": 1300, "called above": 1835} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, auditor := passedByItsStandby(t)
				if size > 0 {
					w.call(auditor, log.Branch, 1000, size)
				}
				time.Sleep(90 * time.Second)
				w.mustCosign(auditor, log.Branch, 1900)
				w.mustCosign(auditor, log.Branch, 2000)
				w.Within(time.Minute, "every branch goes on", sim.Every(w.all, func(name string) bool {
					return w.logStatus(name).Size == 2000 && w.Status(name).Problem == ""
				}))
			})
		})
	}
}

func TestAnAuditorThatFollowsAForkOfItsStandbysPledgeCosignsNeitherAndSaysWhy(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := passedByItsStandby(t)
		fork := log.Fork("fork", 1003)
		for size := int64(1835); size < 2000; size += 50 {
			if w.cosign(auditor, fork, size) || w.cosign(auditor, log.Branch, size+10) {
				t.Fatalf("a head near size %d is cosigned", size)
			}
			time.Sleep(5 * time.Second)
		}
		w.Within(time.Minute, "the fork is proven, and the auditor says why it has stopped", func() bool {
			return len(w.Forks(auditor)) > 0 && strings.Contains(w.Status(auditor).Problem, "a new key")
		})
		w.takesNoSide(auditor, 1835, fork.Sign(1835), log.Sign(1501))
	})
}
