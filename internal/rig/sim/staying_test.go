package sim_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func worldOfSeven(t *testing.T) (*world, *simlog.Log) {
	log := logOfSize(simlog.Tiles, 1000)
	w := newWorld(t, 3, 7, directory.Timing{}, sim.Log{Log: log})
	w.BootAll()
	w.pollenReaches(time.Minute, 1000)
	time.Sleep(30 * time.Second)
	return w, log
}

func TestNobodyLeavesThePollensBranchWhileOneOfItsCosignersIsDown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := worldOfSeven(t)
		w.BootAll() // Only a first run takes a quorum's word.
		time.Sleep(30 * time.Second)
		cosigners := w.auditors[:w.Directory().Quorum()]
		log.Show(log.Fork("pollen", 1000).Lead(100), cosigners...)
		w.pollenReaches(time.Minute, 1100)
		w.Crash(cosigners[0])
		log.Show(log.Branch, cosigners...)
		log.Grow(200)
		w.tipsStayAt(1100, cosigners[1:]...)
	})
}

func TestRestartsSpreadNoForkOfAnIdleLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := worldOfSeven(t)
		w.BootAll()
		time.Sleep(30 * time.Second)
		misled, others := w.auditors[:3], w.auditors[3:]
		log.Show(log.Fork("victim", 1000).Lead(100), misled...)
		w.pollenReaches(time.Minute, 1100)
		for _, name := range others {
			w.Boot(name)
		}
		w.tipsStayAt(1000, others...)
	})
}

func TestANewKeyAndATruePinMakeNobodyLeaveWhileProofsAreDown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.RFC6962, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		rekeyed := simlog.New(simlog.Config{Origin: log.Origin(), API: simlog.RFC6962, KeyOf: "example.com/new-key"})
		var isRekeyed atomic.Bool
		w.behind(func() front {
			return func(r *http.Request) *http.Response {
				if !isRekeyed.Load() {
					return nil
				}
				answer := httptest.NewRecorder()
				rekeyed.ServeHTTP(answer, r)
				return answer.Result()
			}
		}).BootAll()
		w.pollenReaches(time.Minute, 1000)
		next := rekeyed.Grow(1200 - rekeyed.Size())
		rekeyed.Set(simlog.Withhold)
		isRekeyed.Store(true)
		w.amend(w.relays[0], func(spec *directory.Spec) {
			spec.Logs[0].Key, spec.Logs[0].Pin = rekeyed.Key(), fmt.Sprint(next.Size, " ", rekeyed.Root(next.Size))
		})
		w.tipsStayAt(1000, w.auditors...)
	})
}

func TestAPledgeThatACallTookPastTheTipIsNotTakenForABackups(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		name := w.auditors[0]
		for log.Grow(100); w.logStatus(name).Size < 1100; {
			time.Sleep(time.Millisecond)
		}
		log.Set(simlog.Dark)
		log.Grow(100)
		w.mustAnswer(http.StatusOK, name, log.Branch, 1000, 1200)
		time.Sleep(10 * time.Second)
		w.Boot(name)
		w.Within(2*time.Minute, "it is ready", func() bool { return w.answersReady(name) })
		log.Grow(100)
		w.mustAnswer(http.StatusOK, name, log.Branch, 1200, 1300)
		if time.Sleep(time.Minute); !w.answersReady(name) {
			t.Errorf("it has the problem %q", w.Status(name).Problem)
		}
	})
}
