package sim_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// idleLogWithVictim stands at 1000, and proves to anyone a fork of 1010 that only a client has brought.
func idleLogWithVictim(t *testing.T, kind simlog.API) (*world, *simlog.Log, *simlog.Branch) {
	log := logOfSize(kind, 1000)
	branch := log.Fork("victim", 1000).Lead(10)
	log.Show(branch, "victim")
	w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
	w.behind(func() front {
		return func(r *http.Request) *http.Response {
			if strings.HasSuffix(r.URL.Path, "003.p/242") {
				return answerTo(log, "victim", r)
			}
			return provingFork(log, "1010")()(r)
		}
	}).BootAll()
	w.pollenReaches(20*time.Second, 1000)
	w.giveAmongCrowds(branch.Head())
	time.Sleep(30 * time.Second)
	w.pollenReaches(0, 1000)
	w.provesToNoClient(branch.Head())
	return w, log, branch
}

// provesToNoClient hands h in at each relay, and fails if an answer or a ticket would let a client drop it.
func (w *world) provesToNoClient(h simlog.Head) {
	w.t.Helper()
	for _, name := range w.relays {
		r := w.Node(name).Relay
		results, ticket := r.Admit(w.t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{w.Open(h.Note)}, Pollen: r.Pollen()})
		if got := results[0]; got.Status != api.Durable || got.Proof != nil {
			w.t.Errorf("%s answers %+v to size %d", name, got, h.Size)
		}
		for range 10 {
			w.Crowd(name, 60)
			time.Sleep(2 * time.Second)
			if got, _ := r.Collect(ticket); len(got) > 0 && got[0].State == api.Consistent {
				w.t.Fatalf("a ticket of %s brings %+v for size %d", name, got[0], h.Size)
			}
		}
	}
}

func TestRetiringALogMakesNoPollenOfAHeadThatOnlyAClientBrought(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, _, branch := idleLogWithVictim(t, kind)
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Retired = true })
				for range 2 {
					w.BootAll()
					time.Sleep(20 * time.Second)
					w.giveAmongCrowds(branch.Sign(1010))
					time.Sleep(30 * time.Second)
					w.pollenReaches(0, 1000)
				}
			})
		})
	}
}

func TestAuditorsFollowAnIdleLogPastTheForkThatItProvedForAClient(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, branch := idleLogWithVictim(t, kind)
				victim := branch.Head()
				honest := log.Grow(500)
				w.exposed(20*time.Second, honest)
				time.Sleep(30 * time.Second)
				w.allFind(0, honest, api.Consistent)
				w.allFind(0, victim, api.Conflicting)
				w.pollenReaches(0, honest.Size)
			})
		})
	}
}

func TestTwoHeadsThatALogProvesToDifferentAuditorsAreNotBothConsistent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log, cache := logOfSize(simlog.RFC6962, 1500), logOfSize(simlog.RFC6962, 1000)
		branch := log.Fork("victim", 1400).Lead(500)
		w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
		log.Show(branch, w.auditors[:2]...)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		w.behind(func() front {
			return func(r *http.Request) *http.Response {
				if asksForHead(r) {
					return answerTo(cache, "cache", r)
				} else if r.URL.Query().Get("first") != "1000" {
					return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}
				}
				return nil
			}
		}).BootAll()
		time.Sleep(10 * time.Second)
		honest, fork := log.Head(), branch.Head()
		w.mustGive(w.relays[0], fork)
		w.giveAmongCrowds(honest)
		w.reportedAsWithholding(3 * time.Minute)
		for _, h := range []simlog.Head{honest, fork} {
			w.held(0, h)
			w.provesToNoClient(h)
		}
		passes := func(h simlog.Head) bool {
			return slices.ContainsFunc(w.auditors, func(name string) bool { return isForIt(w.Verdict(name, w.Open(h.Note))) })
		}
		if passes(honest) && passes(fork) {
			t.Error("each is consistent at some auditor")
		}
	})
}

func TestAHeadAboveARetiredLogsStaleCheckpointGetsItsVerdict(t *testing.T) {
	for _, retired := range []bool{false, true} {
		t.Run(fmt.Sprint("retired: ", retired), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log, cache := logOfSize(simlog.RFC6962, 1500), logOfSize(simlog.RFC6962, 1000)
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Retired = retired })
				w.behind(func() front {
					return func(r *http.Request) *http.Response {
						if asksForHead(r) {
							return answerTo(cache, "cache", r)
						}
						return nil
					}
				}).BootAll()
				time.Sleep(10 * time.Second)
				last := log.Head()
				w.giveAmongCrowds(last)
				w.allFind(30*time.Second, last, api.Linked)
				time.Sleep(10 * time.Minute)
				w.allFind(0, last, api.Linked)
				w.pollenReaches(0, 1000)
			})
		})
	}
}
