package sim_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func isQuestion(r *http.Request) bool { return r.URL.Query().Has("first") }

func TestAForkIsProvenThroughAnotherPairWhenTheLinkToTheTipIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log})
		w.behind(refusing(http.StatusNotFound, "", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "tile/0/003") })).startBusy()
		log.Grow(1000)
		time.Sleep(5 * time.Second)
		fork := log.Rewrite("victim", 1850).Sign(1900)
		w.mustGive(w.relays[0], fork)
		t.Log("exposed after", w.exposed(20*time.Second, fork))
	})
}

func TestAForkIsProvenThoughTheLogLinksOnlySizesThatItSigned(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 1000})
		w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log})
		w.behind(refusing(http.StatusBadRequest, "", func(r *http.Request) bool {
			return isQuestion(r) && (r.URL.Query().Get("first") != "1000" || r.URL.Query().Get("second") != "1500")
		})).startBusy()
		log.Grow(500)
		time.Sleep(5 * time.Second)
		fork := log.Fork("victim", 1010).Sign(1024)
		w.mustGive(w.relays[0], fork)
		w.exposed(20*time.Second, fork)
	})
}

func TestAMissingTileThatNoProofNeedsStallsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.behind(refusing(http.StatusNotFound, "", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "tile/0/005") })).startBusy()
		log.Grow(1000)
		w.Within(10*time.Second, "every node follows", sim.Every(w.all, func(name string) bool { return w.logStatus(name).Size == 2000 }))
		fork := log.Fork("victim", 1850).Sign(1900)
		w.mustGive(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
	})
}

func TestAWithheldProofIsReportedAlsoAfterRestartsAndUntilItComes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var served atomic.Bool
		w, log := oldWorld(t, 4, 2, simlog.RFC6962)
		w.behind(refusing(http.StatusInternalServerError, "", func(r *http.Request) bool {
			return r.URL.Query().Get("first") == "777777" && !served.Load()
		})).startBusy()
		fork := oldFork(log, 777_777)
		w.giveAll(w.relays[0], append(w.oldHeads(log, 1001, 38, 100), w.Open(fork.Note)))
		w.held(10*time.Second, fork)
		w.notReported(9 * time.Minute)
		w.reportedAsWithholding(3 * time.Minute)
		w.BootAll()
		w.reportedAsWithholding(0)
		w.wipe(w.auditors[0])
		w.everyAuditor(time.Minute, "is ready", func(name string) bool { return w.Status(name).Ready })
		w.reportedAsWithholding(0)
		served.Store(true)
		w.exposed(3*time.Minute, fork)
		w.everyAuditor(time.Minute, "ends its report", func(name string) bool { return !w.logStatus(name).Withholding })
	})
}

func TestALogIsReportedInTimeAlsoBehindALongLineOfOpenHeads(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		w.startBusy()
		log.Set(simlog.Withhold)
		w.giveAll(w.relays[0], w.oldHeads(log, 1001, 38, 1200))
		w.reportedAsWithholding(90 * time.Second)
	})
}

func TestAnAuditorsOwnAbsenceIsNotHeldAgainstALog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 2, simlog.Tiles)
		w.startBusy()
		log.Set(simlog.Withhold)
		old := signOld(log.Branch, 345_678)
		w.mustGive(w.relays[0], old)
		time.Sleep(10 * time.Second)
		for _, name := range w.all {
			w.Crash(name)
		}
		time.Sleep(3 * time.Hour)
		w.BootAll()
		w.notReported(time.Minute)
	})
}

func TestAStalledMirrorIsReportedAlsoAfterARestart(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 2, directory.Timing{Withholding: time.Minute}, sim.Log{Log: log})
		w.BootAll()
		log.Set(simlog.Withhold)
		log.Grow(1000)
		w.reportedAsWithholding(2 * time.Minute)
		w.BootAll()
		w.reportedAsWithholding(0)
	})
}

func TestReplaysDoNotGetALogWithARateLimitReported(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 2, simlog.RFC6962)
		w.behind(func() front {
			limit := rate.NewLimiter(4, 8)
			return refusing(http.StatusTooManyRequests, "60", func(*http.Request) bool { return !limit.Allow() })()
		}).startBusy()
		w.giveAll(w.relays[0], w.oldHeads(log, 1001, 38, 1000))
		w.notReported(4 * time.Minute)
		fork := oldFork(log, firstSize-5)
		w.mustGive(w.relays[1], fork)
		// Held never waits for the log. The proof comes at the log's own rate.
		given := time.Now()
		w.held(10*time.Second, fork)
		for !sim.Every(w.auditors, func(name string) bool { return w.Proves(name, w.Open(fork.Note)) })() {
			if w.notReported(time.Second); time.Since(given) > 8*time.Minute {
				t.Fatal("the fork is not proven")
			}
		}
		t.Log("proven after", time.Since(given))
		w.notReported(8*time.Minute - time.Since(given))
	})
}

func TestALogThatAnswersEveryQuestionWithAPauseIsReported(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 2, simlog.RFC6962)
		w.behind(refusing(http.StatusTooManyRequests, "3600", isQuestion)).startBusy()
		fork := oldFork(log, 500_001)
		w.giveAll(w.relays[0], append(w.oldHeads(log, 1001, 38, 5), w.Open(fork.Note)))
		w.held(10*time.Second, fork)
		w.reportedAsWithholding(12 * time.Minute)
	})
}

func TestALogThatPausesOnlyTheQuestionAboutItsForkIsReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 2, simlog.RFC6962)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		w.behind(refusing(http.StatusTooManyRequests, "1", func(r *http.Request) bool { return r.URL.Query().Get("first") == "500001" })).startBusy()
		w.replay(log, w.relays[1], w.NewClient(), 1, new(atomic.Int64))
		w.mustGive(w.relays[0], oldFork(log, 500_001))
		w.reportedAsWithholding(6 * time.Minute)
	})
}

// Each auditor polls other sizes of such a log, and must link them all to its own.
func TestPollenKeepsUpWithALogWithoutTilesThatSignsEverySecond(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 1e6, Rate: 10})
		w := newWorld(t, 4, 7, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 3600}).startBusy()
		for range 5 {
			time.Sleep(20 * time.Second)
			recent := w.Open(log.HeadAt(time.Now().Add(-15 * time.Second)).Note)
			for _, name := range w.relays {
				if grain, _ := w.Node(name).Relay.Pollen().Of(recent.LogID()); grain.Head.Size() < recent.Size() {
					t.Fatalf("the log is at %d, and the pollen of %s at %d", log.Size(), name, grain.Head.Size())
				}
			}
			if got := w.follow(w.relays[0], w.Open(log.Head().Note), 20*time.Second); got.State != api.Consistent {
				t.Errorf("the current head's ticket brings %q", got.State)
			}
		}
	})
}

func TestARetiredOrPrunedLogIsNotReported(t *testing.T) {
	for name, change := range map[string]func(*head.LogConfig){
		"retired": func(log *head.LogConfig) { log.Retired = true },
		"pruned":  func(log *head.LogConfig) { log.MinIndex = 1e7 },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 3, 3, simlog.Tiles)
				w.Amend(func(spec *directory.Spec) {
					spec.Timing.Withholding = time.Minute
					change(&spec.Logs[0])
				})
				w.behind(refusing(http.StatusNotFound, "", func(r *http.Request) bool {
					return name == "retired" || strings.Contains(r.URL.Path, "tile/0/") && !strings.Contains(r.URL.Path, "x039/")
				})).startBusy()
				old, fork := signOld(log.Branch, 5001), oldFork(log, 5001)
				w.mustGive(w.relays[0], old)
				w.held(10*time.Second, old)
				w.notReported(3 * time.Minute)
				w.mustGive(w.relays[1], fork)
				w.exposed(10*time.Second, fork)
				if asked := log.Requests(); name == "retired" && len(asked) > 0 {
					t.Errorf("a retired log was asked %v", asked[0])
				}
			})
		})
	}
}
