package sim_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func asksForHashes(r *http.Request) bool {
	return isQuestion(r) || strings.Contains(r.URL.Path, "tile/")
}

// slowWorld has a log that delays some requests, once the network is up.
func slowWorld(t *testing.T, kind simlog.API, delay time.Duration, picks func(*http.Request) bool) (*world, *simlog.Log) {
	var isSlow atomic.Bool
	w, log := oldWorld(t, 3, 2, kind)
	w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
	w.behind(refusing(http.StatusGatewayTimeout, "", func(r *http.Request) bool {
		return isSlow.Load() && picks(r) && !clock.Sleep(r.Context(), delay)
	})).startBusy()
	isSlow.Store(true)
	return w, log
}

func TestALogThatTakesTwentySecondsIsNotReported(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		for what, picks := range map[string]func(*http.Request) bool{"hashes": asksForHashes, "all": func(*http.Request) bool { return true }} {
			t.Run(fmt.Sprint(kind, "/", what), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					w, log := slowWorld(t, kind, 20*time.Second, picks)
					newest, old, fork := log.Grow(1000), signOld(log.Branch, 5001), oldFork(log, 777_777)
					for _, h := range []simlog.Head{newest, old, fork} {
						w.mustGive(w.relays[0], h)
					}
					w.held(5*time.Second, fork)
					w.notReported(100 * time.Second)
					w.exposed(0, fork)
					w.allFind(0, old, api.Consistent)
					w.allFind(0, newest, api.Consistent)
				})
			})
		}
	}
}

func TestALogWhoseHashesNeverComeIsReported(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := slowWorld(t, kind, time.Hour, asksForHashes)
				fork := oldFork(log, 777_777)
				w.mustGive(w.relays[0], fork)
				w.held(5*time.Second, fork)
				w.reportedAsWithholding(4 * time.Minute)
			})
		})
	}
}

func TestAPolledForkIsHeldThoughItsHashesNeverCome(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := slowWorld(t, simlog.Tiles, time.Hour, asksForHashes)
		fork := log.Rewrite("all", 12).Lead(1000)
		log.Show(fork)
		w.held(14*time.Second, fork.Sign(firstSize+1000))
	})
}

func TestALogThatKeepsToTheEndOfItsPauseIsNotReported(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 2, simlog.RFC6962)
		end := time.Now().Add(15 * time.Minute)
		w.behind(refusing(http.StatusTooManyRequests, end.UTC().Format(http.TimeFormat), func(r *http.Request) bool {
			return isQuestion(r) && time.Now().Before(end)
		})).startBusy()
		old := signOld(log.Branch, 5001)
		w.mustGive(w.relays[0], old)
		w.notReported(time.Until(end))
		w.allFind(2*time.Minute, old, api.Consistent)
	})
}

func TestOneLongPauseForTheTipsHashesGetsNoLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.RFC6962)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = 10 * time.Second })
		w.behind(func() front {
			var asked atomic.Bool
			return refusing(http.StatusTooManyRequests, "90", func(r *http.Request) bool { return isQuestion(r) && !asked.Swap(true) })()
		}).BootAll()
		time.Sleep(5 * time.Second)
		log.Grow(7)
		w.notReported(90 * time.Second)
		w.pollenReaches(time.Minute, log.Size())
	})
}

// eachMinute allows so many requests in each minute of the clock.
func eachMinute(allowed int) func() bool {
	var mu sync.Mutex
	used := map[int64]int{}
	return func() bool {
		mu.Lock()
		defer mu.Unlock()
		minute := time.Now().Unix() / 60
		used[minute]++
		return used[minute] <= allowed
	}
}

func TestALogThatAllowsTenRequestsAMinuteServesMostOfThem(t *testing.T) {
	for name, c := range map[string]struct {
		newLimit   func() func() bool
		auditors   int
		retryAfter string
	}{
		"evenly":                 {func() func() bool { return rate.NewLimiter(10.0/60, 1).Allow }, 1, ""},
		"in bursts":              {func() func() bool { return rate.NewLimiter(10.0/60, 10).Allow }, 2, ""},
		"by the clock":           {func() func() bool { return eachMinute(10) }, 2, ""},
		"with too short a pause": {func() func() bool { return rate.NewLimiter(10.0/60, 10).Allow }, 2, "1"},
	} {
		for _, growth := range []float64{0, 1} {
			t.Run(fmt.Sprint(name, "/", growth), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					var served, refused atomic.Int64
					log, allows := simlog.New(simlog.Config{Origin: "example.com/log", Size: 5000, Rate: growth}), c.newLimit()
					w := newWorld(t, 3, c.auditors, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 3600})
					w.behind(refusing(http.StatusTooManyRequests, c.retryAfter, func(*http.Request) bool {
						if allows() {
							served.Add(1)
							return false
						}
						refused.Add(1)
						return true
					})).BootAll()
					time.Sleep(3 * time.Minute)
					served.Store(0)
					refused.Store(0)
					before := log.Size()
					time.Sleep(6 * time.Minute)
					t.Logf("%d served, %d refused", served.Load(), refused.Load())
					if served.Load() < 20 {
						t.Error("want a third of the log's rate")
					}
					var symptom error
					if refused.Load() >= served.Load() {
						symptom = errors.New("want most requests served")
					}
					if c.retryAfter != "" {
						knownbug.Expect(t, "K981", symptom)
					} else if symptom != nil {
						t.Error(symptom)
					}
					w.everyAuditor(0, "follows the log", func(name string) bool { return w.logStatus(name).Size >= before })
				})
			})
		}
	}
}
