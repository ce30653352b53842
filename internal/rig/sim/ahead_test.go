package sim_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

var withAndWithoutTiles = []simlog.API{simlog.Tiles, simlog.RFC6962}

// logOfSize gives the same history and key every time, so a smaller one serves as a stale front end.
func logOfSize(kind simlog.API, size int64) *simlog.Log {
	return simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: size})
}

func asksForHead(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/checkpoint") || strings.HasSuffix(r.URL.Path, "/get-sth")
}

// answerTo is what log tells a requester.
func answerTo(log *simlog.Log, requester string, r *http.Request) *http.Response {
	answer, _ := log.Transport(requester).RoundTrip(r) // It fails only for a request that was given up.
	return answer
}

func (w *world) allFind(limit time.Duration, h simlog.Head, verdict string) time.Duration {
	w.t.Helper()
	opened := w.Open(h.Note)
	return w.everyAuditor(limit, fmt.Sprintf("finds size %d %s", h.Size, verdict), func(name string) bool { return w.Verdict(name, opened) == verdict })
}

func (w *world) pollenReaches(limit time.Duration, size int64) {
	w.t.Helper()
	w.Within(limit, fmt.Sprint("the pollen has size ", size), sim.Every(w.relays, func(name string) bool { return w.pollenOfFirstLog(name).Size() == size }))
}

func TestHeadsAboveAStaleCheckpointGetTheirVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		kind         simlog.API
		cached       int64
		gone, forked []string
	}{
		"tiles":                        {kind: simlog.Tiles, cached: 1000},
		"proofs":                       {kind: simlog.RFC6962, cached: 1000},
		"the log has gone back":        {kind: simlog.Tiles, cached: 800},
		"the old tip's tiles are gone": {kind: simlog.Tiles, cached: 1000, gone: []string{"0/003.p/232", "1/000.p/3"}},
		"the fork has tiles too":       {kind: simlog.Tiles, cached: 1000, forked: []string{"0/005.p/220"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := logOfSize(c.kind, 2000)
				branch := log.Fork("victim", 1400)
				log.Show(branch, "victim")
				var cache atomic.Pointer[simlog.Log]
				cache.Store(logOfSize(c.kind, 1000))
				w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
				w.behind(func() front {
					return func(r *http.Request) *http.Response {
						_, tile, _ := strings.Cut(r.URL.Path, "tile/")
						switch stale := cache.Load(); {
						case stale != nil && asksForHead(r):
							return answerTo(stale, "cache", r)
						case slices.Contains(c.gone, tile):
							return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}
						case slices.Contains(c.forked, tile):
							return answerTo(log, "victim", r)
						}
						return nil
					}
				}).BootAll()
				time.Sleep(10 * time.Second)
				cache.Store(logOfSize(c.kind, c.cached))
				honest, fork := log.Head(), branch.Sign(1500)
				w.mustGive(w.relays[0], fork)
				w.giveAmongCrowds(honest)
				w.allFind(20*time.Second, honest, api.Linked)
				w.allFind(5*time.Second, fork, api.Contested)
				time.Sleep(10 * time.Second)
				w.pollenReaches(0, 1000)
				cache.Store(nil)
				w.pollenReaches(15*time.Second, 2000)
			})
		})
	}
}

// provingFork makes fronts that answer every question about one size as the log answers its victim.
func provingFork(log *simlog.Log, size string) func() front {
	return func() front {
		return func(r *http.Request) *http.Response {
			if r.URL.Query().Get("second") == size {
				return answerTo(log, "victim", r)
			}
			return nil
		}
	}
}

func TestOfTwoRivalsThatBothExtendTheTipOnlyAPollPicksOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log, cache := logOfSize(simlog.RFC6962, 1500), logOfSize(simlog.RFC6962, 1000)
		branch := log.Fork("victim", 1200).Lead(500)
		log.Show(branch, "victim")
		w := newWorld(t, 3, 4, directory.Timing{}, sim.Log{Log: log})
		w.behind(func() front {
			return func(r *http.Request) *http.Response {
				if asksForHead(r) {
					return answerTo(cache, "cache", r)
				}
				return provingFork(log, "2000")()(r)
			}
		}).BootAll()
		time.Sleep(10 * time.Second)
		honest, fork := log.Head(), branch.Sign(2000)
		w.mustGive(w.relays[0], fork)
		w.giveAmongCrowds(honest)
		w.exposed(10*time.Second, fork)
		before := len(log.Requests())
		time.Sleep(time.Minute)
		if each := (len(log.Requests()) - before) / len(w.auditors); each > 60 {
			t.Errorf("each auditor asks for %d proofs in a minute", each)
		}
		w.allFind(0, honest, api.Unresolved)
		w.allFind(0, fork, api.Unresolved)
		cache.Grow(500)
		w.allFind(10*time.Second, honest, api.Consistent)
		w.allFind(10*time.Second, fork, api.Conflicting)
	})
}

func TestAHeadThatOneAuditorPolledIsNoPollenThoughTheLogProvesItToAll(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.RFC6962, 1000)
		w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
		w.behind(provingFork(log, "1100")).BootAll()
		w.pollenReaches(20*time.Second, 1000)
		view := log.Fork("victim", 1000).Lead(100)
		log.Show(view, "victim", w.auditors[0])
		opened := w.Open(view.Head().Note)
		w.everyAuditor(30*time.Second, "has the log's proof", func(name string) bool {
			return w.Verdict(name, opened) == map[bool]string{true: api.Consistent, false: api.Linked}[name == w.auditors[0]]
		})
		time.Sleep(20 * time.Second)
		w.pollenReaches(0, 1000)
		w.BootAll()
		time.Sleep(20 * time.Second)
		w.pollenReaches(0, 1000)
	})
}

func TestFrontEndsThatAnswerStrictlyInTurnHoldNoAuditorBack(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		for _, c := range []struct{ auditors, fronts int }{{1, 2}, {2, 2}, {4, 2}, {3, 3}} {
			t.Run(fmt.Sprint(kind, c), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					log, stale := logOfSize(kind, 80), logOfSize(kind, 80)
					w := newWorld(t, 3, c.auditors, directory.Timing{}, sim.Log{Log: log})
					var requests atomic.Int64
					w.behind(func() front {
						return func(r *http.Request) *http.Response {
							if requests.Add(1)%int64(c.fronts) != 0 {
								return answerTo(stale, "front", r)
							} else if strings.Contains(r.URL.Path, "get-entr") {
								return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}
							}
							return nil
						}
					}).BootAll()
					w.pollenReaches(20*time.Second, 80)
					log.Grow(20)
					w.everyAuditor(15*time.Second, "follows the log", func(name string) bool { return w.logStatus(name).Size == 100 })
					w.pollenReaches(20*time.Second, 100)
				})
			})
		}
	}
}

func TestOfTwoHeadsThatTheLogWillNotLinkAllAuditorsFollowTheSame(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log, cache := logOfSize(simlog.RFC6962, 2000), logOfSize(simlog.RFC6962, 1000)
		branch := log.Fork("victim", 1400)
		log.Show(branch, "victim")
		w := newWorld(t, 3, 4, directory.Timing{}, sim.Log{Log: log})
		w.behind(func() front {
			return func(r *http.Request) *http.Response {
				if asksForHead(r) {
					return answerTo(cache, "cache", r)
				} else if r.URL.Query().Get("first") != "1000" {
					return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}
				}
				return provingFork(log, "1500")()(r)
			}
		}).BootAll()
		time.Sleep(10 * time.Second)
		honest, fork := log.Head(), branch.Sign(1500)
		w.mustGive(w.relays[0], fork)
		w.giveAmongCrowds(honest)
		time.Sleep(time.Minute)
		w.allFind(0, honest, api.Linked)
		w.allFind(0, fork, api.Unresolved)
	})
}

func TestALargerHeadThatTheLogCannotProveHoldsUpNoOther(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 2000)
		w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
		w.behind(func() front { return servingHead(func() []byte { return log.Sign(1000).Note }) }).BootAll()
		time.Sleep(10 * time.Second)
		branch := log.Fork("victim", 2500)
		for size := int64(3000); size < 3010; size++ {
			w.mustGive(w.relays[0], branch.Sign(size))
		}
		w.giveAmongCrowds(log.Head())
		w.allFind(30*time.Second, log.Head(), api.Linked)
	})
}
