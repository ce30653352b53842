package sim_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// The nodes share one clock here, so the report's date is what is wrong.
func TestAReportOfTaggingStandsForAnHourWhateverTheClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
				w := newWorld(t, 3, 2, directory.Timing{Poll: time.Minute}, sim.Log{Log: log})
				w.BootAll()
				author, id := w.Node(w.auditors[0]).Auditor.Judge, w.Open(log.Head().Note).LogID()
				report := ledger.NewReport(id, ledger.Proven, clock.Now().Add(skew), nil)
				author.KeepOwnReport(report)
				author.Feed.Publish(feed.Main, []feed.Entry{report})
				shows := func(name string) bool { return w.logStatus(name).OverBudget }
				w.Within(20*time.Second, "every node shows the report", sim.Every(w.all, shows))
				for _, name := range []string{w.auditors[0], w.relays[0], w.auditors[1]} {
					w.Boot(name)
					w.Within(20*time.Second, "a restarted node shows it", func() bool { return shows(name) })
				}
				if long() {
					time.Sleep(time.Hour)
					w.Within(0, "it has lapsed", sim.Every(w.all, func(name string) bool { return !shows(name) }))
				}
			})
		})
	}
}

// These are the very calls that a tagging log without a url makes.
func TestAnHonestLogsPastReplayedAsWitnessCallsGetsItNotReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const interval = 10 * time.Minute
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Rate: 0.02, Interval: interval})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		for i := 2 * defaultBudget; i > 0; i-- {
			w.mustCosign(w.auditors[0], log.Branch, log.HeadAt(time.Now().Add(-time.Duration(i)*interval)).Size)
		}
		w.notReported(20 * time.Second)
	})
}

func TestOldHeadsInRefusedWitnessCallsDoNotStayPublic(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		heads := w.oldHeads(log, 1001, 3001, 150)
		for _, h := range heads {
			if got := w.Request(w.auditors[0], http.MethodPost, "/add-checkpoint", append([]byte("old 0\n\n"), h.Bytes()...)).Code; got != http.StatusConflict {
				t.Fatalf("got %d", got)
			}
		}
		w.notReported(time.Minute)
		for _, name := range w.all {
			if count := len(w.public(name)); count > 20 || w.logStatus(name).Unresolved > 0 {
				t.Errorf("%s lists %d heads: %+v", name, count, w.logStatus(name))
			}
		}
		if verdict := w.Verdict(w.auditors[1], heads[0]); verdict != api.Consistent {
			t.Errorf("a head is %q", verdict)
		}
	})
}

func TestOneSlowLogDelaysNoForkOfAnother(t *testing.T) {
	for name, slow := range map[string]func() front{
		"it hangs": slowly(time.Hour),
		"it allows ten requests a second": func() front {
			limit := rate.NewLimiter(10, 10)
			return refusing(http.StatusTooManyRequests, "1", func(*http.Request) bool { return !limit.Allow() })()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize})
				other := simlog.New(simlog.Config{Origin: "example.com/other", Size: firstSize})
				w := newWorld(t, 3, 3, directory.Timing{Withholding: 40 * time.Second}, sim.Log{Log: log}, sim.Log{Log: other})
				var troubled atomic.Bool
				w.behind(func() front {
					f := slow()
					return func(r *http.Request) *http.Response {
						if r.URL.Host != "log-0.test" || !troubled.Load() {
							return nil
						}
						return f(r)
					}
				}).startBusy()
				troubled.Store(true)
				var sizes atomic.Int64
				w.replay(log, w.relays[0], sim.Client(0), 30, &sizes)
				if strings.Contains(name, "hangs") {
					time.Sleep(time.Minute)
				} else {
					w.notReported(time.Minute)
				}
				fork := oldFork(other, 777_777)
				w.mustGive(w.relays[0], fork)
				w.exposed(10*time.Second, fork)
			})
		})
	}
}
