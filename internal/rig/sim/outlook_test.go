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

// staleWorld has five auditors, whose polls of a log of size 1500 go to a cache of size 1000.
func staleWorld(t *testing.T, proofs func(*simlog.Log, *http.Request) *http.Response) (w *world, log, cache *simlog.Log) {
	log, cache = logOfSize(simlog.RFC6962, 1500), logOfSize(simlog.RFC6962, 1000)
	w = newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
	w.behind(func() front {
		return func(r *http.Request) *http.Response {
			if asksForHead(r) {
				return answerTo(cache, "cache", r)
			} else if proofs != nil {
				return proofs(log, r)
			}
			return nil
		}
	}).BootAll()
	time.Sleep(10 * time.Second)
	return w, log, cache
}

func isForIt(verdict string) bool { return verdict == api.Consistent || verdict == api.Linked }

// neverBoth watches for a time that two rivals are not both consistent or linked somewhere.
func (w *world) neverBoth(within time.Duration, a, b simlog.Head) {
	w.t.Helper()
	passes := func(h simlog.Head) bool {
		opened := w.Open(h.Note)
		return slices.ContainsFunc(w.auditors, func(name string) bool { return isForIt(w.Verdict(name, opened)) })
	}
	for start := time.Now(); time.Since(start) < within; time.Sleep(500 * time.Millisecond) {
		if passes(a) && passes(b) {
			w.t.Fatalf("after %v, both rivals are consistent", time.Since(start))
		}
	}
}

func TestAVerdictAboveTheCheckpointIsProvisionalUntilAPollPassesIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, cache := staleWorld(t, nil)
		want := func(size int64, provisional bool) {
			t.Helper()
			w.allFind(20*time.Second, log.Head(), map[bool]string{true: api.Linked, false: api.Consistent}[provisional])
			for _, name := range w.auditors {
				var found, unresolved api.Heads
				w.Get(name, "/v1/heads?origin=example.com/log&size=1500", &found)
				w.Get(name, "/v1/unresolved?origin=example.com/log", &unresolved)
				if s := w.logStatus(name); s.Size != size || s.Unresolved != 0 || len(unresolved.Heads) != 0 || found.Heads[0].Provisional != provisional {
					t.Errorf("%s has %+v, with the status %+v and the unresolved heads %+v", name, found, s, unresolved)
				}
			}
		}
		w.giveAmongCrowds(log.Head())
		want(1000, true)
		cache.Grow(200)
		time.Sleep(5 * time.Second)
		want(1200, true)
		cache.Grow(300)
		time.Sleep(5 * time.Second)
		want(1500, false)
	})
}

func TestTheStatusPageClaimsToHaveSeenNoSideOfAForkAboveTheCheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, cache := staleWorld(t, nil)
		takesASide := func() bool {
			return strings.Contains(w.Request(w.auditors[0], http.MethodGet, "/", nil).Body.String(), "as this auditor saw it")
		}
		fork := log.Fork("victim", 1200).Sign(1400)
		w.mustGive(w.relays[0], fork)
		w.giveAmongCrowds(log.Head())
		w.allFind(time.Minute, log.Head(), api.Linked)
		w.exposed(time.Minute, fork)
		if takesASide() {
			t.Error("the page says that the auditor saw a head that only a client brought")
		}
		cache.Grow(500)
		w.Within(time.Minute, "the page names the polled side", takesASide)
	})
}

func TestAMinorityOfAuditorsGivesNoVerdictAboveTheCheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, _ := staleWorld(t, nil)
		h := log.Head()
		w.giveAmongCrowds(h)
		w.allFind(20*time.Second, h, api.Linked)
		isFew := func(name string) bool { return slices.Contains(w.auditors[:2], name) }
		w.Net.Partition(func(from, to string) bool { return isFew(from) != isFew(to) })
		time.Sleep(15 * time.Second)
		for _, name := range w.auditors {
			if got := w.Verdict(name, w.Open(h.Note)); got != map[bool]string{true: api.Unresolved, false: api.Linked}[isFew(name)] {
				t.Errorf("%s finds the head %q", name, got)
			}
		}
		w.Net.Partition(nil)
		w.allFind(30*time.Second, h, api.Linked)
	})
}

func TestAnAuditorThatLosesItsDiskGivesNoRivalASecondMajority(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, _ := staleWorld(t, func(_ *simlog.Log, r *http.Request) *http.Response {
			if r.URL.Query().Get("first") != "1000" {
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}
			}
			return nil
		})
		branch := log.Fork("victim", 1400).Lead(500)
		log.Show(branch, w.auditors[:2]...)
		honest, fork := log.Head(), branch.Head()
		w.mustGive(w.relays[0], fork)
		w.giveAmongCrowds(honest)
		w.neverBoth(30*time.Second, honest, fork)
		if got := w.Verdict(w.auditors[2], w.Open(honest.Note)); got != api.Linked {
			t.Fatalf("the majority finds its head %q", got)
		}
		log.Show(branch, w.auditors[:3]...)
		w.wipe(w.auditors[2])
		w.neverBoth(time.Minute, honest, fork)
	})
}

func TestARivalThatTheLogProvesLaterEndsAProvisionalVerdict(t *testing.T) {
	for _, size := range []int64{1300, 2000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, cache := staleWorld(t, func(log *simlog.Log, r *http.Request) *http.Response { return provingFork(log, fmt.Sprint(size))()(r) })
				branch := log.Fork("victim", 1200).Lead(500)
				log.Show(branch, "victim")
				honest, fork := log.Head(), branch.Sign(size)
				w.giveAmongCrowds(fork)
				w.allFind(20*time.Second, fork, api.Linked)
				w.giveAmongCrowds(honest)
				w.exposed(10*time.Second, fork)
				for range 6 {
					time.Sleep(5 * time.Second)
					w.allFind(0, fork, api.Unresolved)
					w.allFind(0, honest, api.Unresolved)
				}
				cache.Grow(500)
				w.allFind(10*time.Second, honest, api.Consistent)
				w.allFind(10*time.Second, fork, api.Conflicting)
				w.pollenReaches(15*time.Second, 1500)
			})
		})
	}
}

func TestAForkThatOneAuditorPolledIsNoPollenThoughTheLogGoesDark(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := logOfSize(kind, 1000)
				w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
				var dark atomic.Bool
				w.behind(func() front {
					return func(r *http.Request) *http.Response {
						if dark.Load() {
							return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}
						}
						return provingFork(log, "1100")()(r)
					}
				}).BootAll()
				w.pollenReaches(20*time.Second, 1000)
				view := log.Fork("victim", 1000).Lead(100)
				log.Show(view, "victim", w.auditors[0])
				w.held(10*time.Second, view.Head())
				time.Sleep(20 * time.Second)
				dark.Store(true)
				for range 2 {
					time.Sleep(time.Minute)
					w.pollenReaches(0, 1000)
					w.BootAll()
				}
			})
		})
	}
}

func TestAnAuditorThatTheLogShunsCosignsWhatMostHavePolled(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := logOfSize(kind, 1000)
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Quorum = 3 })
				w.frontOf(w.auditors[0], refusing(http.StatusForbidden, "", func(*http.Request) bool { return true })()).BootAll()
				w.pollenReaches(30*time.Second, 1000)
				w.pollenReaches(30*time.Second, log.Grow(100).Size)
			})
		})
	}
}

func TestRestartsLeadNoAuditorOntoAForkThatAnotherPolled(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		for how, restart := range map[string]func(*world, string){"own disks": (*world).Boot, "empty disks": (*world).wipe} {
			t.Run(fmt.Sprint(kind, ", ", how), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					log := logOfSize(kind, 1000)
					w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
					w.BootAll()
					w.pollenReaches(20*time.Second, 1000)
					view := log.Fork("victim", 1000).Lead(100)
					log.Show(view, w.auditors[0])
					w.held(10*time.Second, view.Head())
					for _, name := range w.auditors[1:] {
						restart(w, name)
						time.Sleep(15 * time.Second)
						if size := w.logStatus(name).Size; size != 1000 {
							t.Errorf("%s follows size %d", name, size)
						}
					}
					w.pollenReaches(time.Minute, log.Grow(200).Size)
				})
			})
		}
	}
}

func TestANewAuditorTakesTheHashesThatALogNoLongerShows(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
		late := w.auditors[0]
		w.frontOf(late, servingHead(func() []byte { return log.Sign(800).Note }))
		for _, name := range without(w.all, late) {
			w.Boot(name)
		}
		w.pollenReaches(time.Minute, 1000)
		w.Boot(late)
		w.everyAuditor(20*time.Second, "has the whole branch", func(name string) bool { return w.logStatus(name).Size == 1000 })
	})
}

func TestAForkThatOneAuditorPolledIsNoPollenThoughTheLogIsRetired(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.RFC6962, 1000)
		w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
		w.behind(provingFork(log, "1100")).BootAll()
		w.pollenReaches(20*time.Second, 1000)
		view := log.Fork("victim", 1000).Lead(100)
		log.Show(view, "victim", w.auditors[0])
		w.held(10*time.Second, view.Head())
		w.amend(w.auditors[0], retire)
		time.Sleep(time.Minute)
		w.pollenReaches(0, 1000)
	})
}
