package sim_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

func TestAPageShowsAForkWhileItsHomesAndItsLogAreAway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 7, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Window = 10 * time.Second })
		w.BootAll()
		heads := w.oldHeads(log, 5_000_001, 2, popularCount)
		w.Traffic(w.relays[:3], 60)
		w.makePopular(heads)
		w.untilRecalled(w.relays[0], heads)
		time.Sleep(40 * time.Second) // The copies are folded.
		log.Set(simlog.Dark)
		honest := heads[3]
		homes := home.Of(w.Directory(), home.SpotOf(honest.LogID(), honest.Size()), home.Copies, func(string) bool { return true })
		for _, name := range homes {
			w.Crash(name)
		}
		rival := oldFork(log, honest.Size())
		w.mustGive(w.relays[0], rival)
		w.Within(2*time.Minute, "the other auditors prove the fork", sim.Every(without(w.auditors, homes...), func(name string) bool {
			return w.Proves(name, w.Open(rival.Note))
		}))
	})
}

func TestARefusedProofToACosignedHeadRefutesALaterFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		w.Traffic(w.relays, 60)
		w.mustCosign(w.auditors[0], log.Branch, 500)
		w.mustCosign(w.auditors[0], log.Branch, 1000)
		if code, _ := w.call(w.auditors[0], log.Branch, 777, 1000); code != http.StatusConflict {
			t.Fatalf("the call gets %d", code)
		}
		fork := log.Fork("victim", 770).Sign(777)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)
	})
}

func TestProofsThatALogGaveToOneWitnessAreNotWithheld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 3000})
		w := newWorld(t, 3, 3, directory.Timing{Withholding: 30 * time.Second}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(10 * time.Second)
		for size := int64(3300); size < 5000; size += 300 {
			w.mustCosign(w.auditors[0], log.Branch, size)
		}
		w.notReported(2 * time.Minute)
		w.firstCall(log.Sign(6000)) // This one has no proof.
		w.reportedAsWithholding(2 * time.Minute)
	})
}

// isReportedForOnePause has a log turn away each auditor's first question, for longer than it may withhold.
func isReportedForOnePause(t *testing.T, growth int64) (reported bool) {
	w, log := oldWorld(t, 3, 2, simlog.Tiles)
	w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = 40 * time.Second })
	w.behind(func() front {
		var asked atomic.Bool
		return refusing(http.StatusTooManyRequests, "70", func(r *http.Request) bool { return isOldTile(r) && !asked.Swap(true) })()
	}).startBusy()
	old := signOld(log.Branch, 5001)
	w.mustGive(w.relays[0], old)
	for range 40 {
		log.Grow(growth)
		time.Sleep(3 * time.Second)
		reported = reported || slices.ContainsFunc(w.auditors, func(name string) bool { return w.logStatus(name).Withholding })
	}
	w.everyAuditor(time.Minute, "has the verdict", func(name string) bool { return w.Verdict(name, w.Open(old.Note)) == api.Consistent })
	return reported
}

func TestOneLongPauseGetsNoGrowingLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if isReportedForOnePause(t, 1) {
			t.Error("the log is reported as withholding")
		}
	})
}

func TestOneLongPauseGetsNoIdleLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if isReportedForOnePause(t, 0) {
			t.Error("the log is reported as withholding")
		}
	})
}

func TestAGrowingLogThatRenewsItsLongPauseIsReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 2, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = 40 * time.Second })
		w.behind(refusing(http.StatusTooManyRequests, "70", isOldTile)).startBusy()
		w.mustGive(w.relays[0], oldFork(log, 5001))
		for range 50 {
			log.Grow(1)
			time.Sleep(3 * time.Second)
		}
		w.reportedAsWithholding(0)
	})
}

func TestALogThatRefusesEveryPollIsNotAskedMoreForThat(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var polls atomic.Int64
		var refuses atomic.Bool
		w, _ := oldWorld(t, 3, 1, simlog.RFC6962)
		w.behind(refusing(http.StatusTooManyRequests, "", func(*http.Request) bool {
			polls.Add(1)
			return refuses.Load()
		})).BootAll()
		count := func() int64 {
			polls.Store(0)
			time.Sleep(40 * time.Second)
			return polls.Load()
		}
		healthy := count()
		refuses.Store(true)
		var symptom error
		if count() > healthy+1 {
			symptom = errors.New("the log gets more requests than while it answered")
		}
		if symptom != nil {
			t.Error(symptom)
		}
	})
}

func TestOneLongPauseThatAlsoStopsPollsGetsNoGrowingLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 2, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = 40 * time.Second })
		w.behind(func() front {
			var since atomic.Int64
			return refusing(http.StatusTooManyRequests, "70", func(r *http.Request) bool {
				if isOldTile(r) {
					since.CompareAndSwap(0, time.Now().Unix())
				}
				return time.Now().Unix()-since.Load() < 10
			})()
		}).startBusy()
		w.mustGive(w.relays[0], signOld(log.Branch, 5001))
		for range 40 {
			log.Grow(1)
			time.Sleep(3 * time.Second)
			if slices.ContainsFunc(w.auditors, func(name string) bool { return w.logStatus(name).Withholding }) {
				t.Fatal("the log is reported as withholding")
			}
		}
	})
}

func TestAProofInACallThatTheAuditorCannotAnswerIsNotWithheld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 3000})
		w := newWorld(t, 3, 3, directory.Timing{Withholding: 30 * time.Second}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(10 * time.Second)
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(_, method string) bool { return strings.HasPrefix(method, "pledge.") }}
		}
		w.Boot(w.auditors[0])
		time.Sleep(10 * time.Second)
		if code, _ := w.call(w.auditors[0], log.Branch, 3000, 3300); code != http.StatusServiceUnavailable {
			t.Fatalf("the call gets %d", code)
		}
		w.notReported(2 * time.Minute)
	})
}
