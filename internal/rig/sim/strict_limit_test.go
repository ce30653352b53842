package sim_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestALogThatAllowsAllAuditorsOneRequestASecondHasItsHeadsJudged(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		for _, auditors := range []int{1, 2, 3, 5} {
			t.Run(fmt.Sprint(kind, auditors), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					log, limit := logOfSize(kind, 5000), rate.NewLimiter(1, 1)
					w := newWorld(t, 3, auditors, directory.Timing{}, sim.Log{Log: log})
					w.behind(refusing(http.StatusTooManyRequests, "", func(*http.Request) bool { return !limit.Allow() })).BootAll()
					w.everyAuditor(5*time.Minute, "follows the log", func(name string) bool { return w.logStatus(name).Size == 5000 })
					began := time.Now()
					var heads []simlog.Head
					for range 15 {
						heads = append(heads, log.Grow(7))
						w.mustGive(w.relays[0], heads[len(heads)-1])
						w.Crowd(w.relays[0], 60)
						time.Sleep(time.Second)
					}
					fork, end := oldFork(log, 777), began.Add(3*time.Minute)
					w.giveAmongCrowds(fork)
					w.allFind(time.Until(end), fork, api.Conflicting)
					for _, h := range heads {
						w.allFind(time.Until(end), h, api.Consistent)
					}
					var symptom error
					if took := time.Since(began); took > 41*time.Second { // The first release's longest.
						symptom = fmt.Errorf("the heads are judged after %v", took)
					}
					knownbug.Allow(t, "K82", symptom)
				})
			})
		}
	}
}

// Stored proofs lead to an auditor's tips, so a tip that stayed private would make them useless to the others.
func TestAPolledHeadWhoseProofComesAfterTheNextHeadBecomesCommon(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var proven atomic.Int64
		log := logOfSize(simlog.RFC6962, 5000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.behind(refusing(http.StatusTooManyRequests, "", func(r *http.Request) bool {
			query := r.URL.Query()
			return query.Has("second") && query.Get("second") != fmt.Sprint(proven.Load())
		})).BootAll()
		w.pollenReaches(time.Minute, 5000)
		late := log.Grow(7)
		time.Sleep(10 * time.Second)
		log.Grow(7)
		time.Sleep(30 * time.Second)
		proven.Store(late.Size)
		w.pollenReaches(2*time.Minute, late.Size)
	})
}

// Before refused polls were paced, about a ninth of the samples showed one.
func TestALogThatRefusesSomeRequestsSeldomShowsAPollError(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const samples = 900
		w, _ := oldWorld(t, 3, 1, simlog.RFC6962)
		var refuses atomic.Bool
		w.behind(refusing(http.StatusTooManyRequests, "", func(*http.Request) bool { return refuses.Load() && rand.N(10) < 6 })).BootAll()
		refuses.Store(true)
		failed := 0
		for range samples {
			if time.Sleep(time.Second); w.logStatus(w.auditors[0]).PollError != "" {
				failed++
			}
		}
		var symptom error
		if failed > samples/4 {
			symptom = fmt.Errorf("%d of %d samples of the status have a poll_error", failed, samples)
		}
		knownbug.Allow(t, "K288", symptom)
	})
}
