package sim_test

import (
	"errors"
	"fmt"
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
)

func TestANewAuditorThatTheLogShunsTakesNoTipFromOneThatItLiedTo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		const joiner = "auditor-new"
		w.frontOf(joiner, refusing(http.StatusForbidden, "", func(*http.Request) bool { return true })())
		w.addNodes(directory.Auditor, []string{joiner}, true)
		w.Within(time.Minute, "the new auditor is ready", func() bool { return w.Status(joiner).Ready })
		time.Sleep(2 * time.Minute)
		next := w.Open(log.Grow(200).Note)
		w.everyAuditor(time.Minute, "reports the fork", func(name string) bool { return w.logStatus(name).Forks > 0 })
		time.Sleep(time.Minute)
		var symptom error
		if got := w.Verdict(joiner, next); got != api.Consistent && w.logStatus(joiner).Size == 1100 {
			symptom = fmt.Errorf("the new auditor is on the fork, and calls the true head %q", got)
		} else if got != api.Consistent {
			t.Errorf("the true head is %q", got)
		}
		if symptom != nil {
			t.Error(symptom)
		}
	})
}

func TestAShunnedAuditorTakesNoTipThatTheLogWillNotLinkForTheOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.RFC6962, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		misled, shunned := w.auditors[0], w.auditors[1]
		var shuns atomic.Bool
		w.Prepare = func(env *host.Env) {
			refused := func(r *http.Request) bool {
				return shuns.Load() && env.Self == shunned || env.Self != misled && strings.Contains(r.URL.RawQuery, "=1500&")
			}
			env.LogClient.Transport = fronted{refusing(http.StatusBadRequest, "", refused)(), env.LogClient.Transport}
		}
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		shuns.Store(true)
		fork := log.Fork("victim", 1000)
		log.Show(fork.Lead(500), misled)
		w.Within(time.Minute, "the auditor is on the fork", func() bool { return w.logStatus(misled).Size == 1500 })
		fork.Lead(-500)
		next := w.Open(log.Grow(1000).Note)
		if time.Sleep(time.Minute); w.logStatus(misled).Size != 1500 || w.logStatus(shunned).Size == 1500 {
			t.Fatalf("the misled auditor has size %d, and the shunned one %d", w.logStatus(misled).Size, w.logStatus(shunned).Size)
		}
		shuns.Store(false)
		w.Within(2*time.Minute, "the true head is consistent", func() bool { return w.Verdict(shunned, next) == api.Consistent })
	})
}

func TestAVerdictOnARivalOutlivesTheDiskOfTheOnlyAuditorThatTheLogAnswered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 4, simlog.Tiles)
		a, b := signOld(log.Fork("a", 993), 1000), signOld(log.Fork("b", 993), 1000)
		rival := w.Open(a.Note)
		homes := w.homesOf(rival)
		name := without(w.auditors, homes...)[0]
		var answers, shuns atomic.Bool
		w.Prepare = func(env *host.Env) {
			isHome := slices.Contains(homes, env.Self)
			refused := func(*http.Request) bool { return shuns.Load() && (isHome || !answers.Load()) }
			env.LogClient.Transport = fronted{refusing(http.StatusForbidden, "", refused)(), env.LogClient.Transport}
		}
		w.startBusy()
		shuns.Store(true)
		w.mustGive(w.relays[0], a)
		w.mustGive(w.relays[0], b)
		w.exposed(time.Minute, a)
		answers.Store(true)
		w.Within(5*time.Minute, "the rival has its verdict", func() bool { return w.Verdict(name, rival) == api.Conflicting })
		time.Sleep(time.Minute)
		answers.Store(false)
		w.wipeInTurn([]string{name})
		time.Sleep(time.Minute)
		w.exposed(0, a)
		var symptom error
		if got := w.Verdict(name, rival); got == api.Unresolved {
			symptom = errors.New("a conflicting head is unresolved again")
		} else if got != api.Conflicting {
			t.Errorf("the head is %q", got)
		}
		if symptom != nil {
			t.Error(symptom)
		}
	})
}
