package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/home"
)

// questionsTo lists the requests for tiles and proofs.
func questionsTo(log *simlog.Log) []simlog.Request {
	return slices.DeleteFunc(log.Requests(), func(r simlog.Request) bool {
		return !strings.Contains(r.URI, "tile/") && !strings.Contains(r.URI, "consistency")
	})
}

func (w *world) homesOf(h head.Head) []string {
	return home.Of(w.Directory(), home.SpotOf(h.LogID(), h.Size()), home.Copies, func(string) bool { return true })
}

// copies counts the auditors that have h on their disks as a home.
func (w *world) copies(h head.Head) (count int) {
	for _, name := range w.auditors {
		if _, kept := w.Node(name).Auditor.Judge.Homes.Get(entry.HeadKey(h)); kept {
			count++
		}
	}
	return count
}

// follow hands in h with a request for pollen, and follows the ticket until it says something. It
// verifies what a client would.
func (w *world) follow(relay string, h head.Head, limit time.Duration) (got api.Collected) {
	w.t.Helper()
	r := w.Node(relay).Relay
	results, ticket := r.Admit(w.t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{h}, Pollen: r.Pollen()})
	if results[0].Status != api.Durable {
		w.t.Fatalf("%s answered %+v", relay, results[0])
	}
	if grain, _ := r.Pollen().Of(h.LogID()); ticket == "" {
		got = api.Collected{State: api.Consistent, Common: string(grain.Note), Proof: results[0].Proof}
	} else {
		w.Within(limit, "the ticket brings something", func() bool {
			collected, _ := r.Collect(ticket)
			got = collected[0]
			return got.State != api.Waiting
		})
	}
	switch got.State {
	case api.Consistent:
		if err := head.CheckConsistency(h.Tree(), w.Open([]byte(got.Common)).Tree(), got.Proof); err != nil {
			w.t.Fatalf("%s gave a false proof: %v", relay, err)
		}
	case api.Conflicting:
		if e, err := evidence.Parse(w.Directory().Logs(), got.Evidence); err != nil || e.Heads()[0].ID() != h.ID() && e.Heads()[1].ID() != h.ID() {
			w.t.Fatalf("%s gave no evidence against the head: %v", relay, err)
		}
	}
	return got
}

func TestATicketBringsTheProofTheEvidenceOrHeld(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 5, 4, kind)
				w.startBusy()
				time.Sleep(10 * time.Second)
				for want, h := range map[string]simlog.Head{
					api.Consistent: signOld(log.Branch, 123_457), api.Conflicting: oldFork(log, 234_567), api.Held: oldFork(log, firstSize+9),
				} {
					if got := w.follow(w.relays[0], w.Open(h.Note), 10*time.Second); got.State != want {
						t.Errorf("the ticket brings %q, not %q", got.State, want)
					}
				}
			})
		})
	}
}

func askersAbout(h head.Head, questions []simlog.Request) (askers []string) {
	for _, r := range questions {
		if strings.HasSuffix(r.URI, fmt.Sprintf("tile/0/%03d", h.Size()/256)) || strings.Contains(r.URI, fmt.Sprint("first=", h.Size(), "&")) {
			askers = append(askers, r.Requester)
		}
	}
	return askers
}

func TestOnlyItsHomesAskAboutAnOldHeadAndOnlyOnce(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 6, 8, kind)
				w.startBusy()
				time.Sleep(10 * time.Second)
				heads, before := w.oldHeads(log, 1001, 1024, 200), len(questionsTo(log))
				w.giveAll(w.relays[0], heads)
				w.giveAll(w.relays[1], heads[:100])
				time.Sleep(time.Minute)
				questions := questionsTo(log)[before:]
				for _, h := range heads {
					askers := askersAbout(h, questions)
					if len(askers) != 1 || !slices.Contains(w.homesOf(h), askers[0]) || w.copies(h) != home.Copies {
						t.Fatalf("%v asked about size %d, whose homes are %v; it has %d copies", askers, h.Size(), w.homesOf(h), w.copies(h))
					}
				}
				// The other homes have the answers too.
				w.Crash(w.auditors[0])
				w.giveAll(w.relays[2], heads)
				if time.Sleep(time.Minute); len(questionsTo(log)) != before+len(questions) {
					t.Errorf("repeats cost %d questions", len(questionsTo(log))-before-len(questions))
				}
				for _, name := range w.relays {
					if public := w.public(name); len(public) > 1 {
						t.Errorf("%s has %d public heads", name, len(public))
					}
				}
			})
		})
	}
}

func TestAHeadOutlivesAnyTwoNodesAndItsRivalIsProvenWithoutTheLog(t *testing.T) {
	for _, c := range []struct {
		relays, auditors int
		// The first so many of the head's homes are lost, and relays make up the two.
		homes    int
		comeBack bool
	}{{5, 6, 2, false}, {5, 6, 2, true}, {5, 6, 1, false}, {5, 3, 2, false}, {5, 3, 2, true}, {3, 2, 2, true}, {3, 1, 1, true}, {4, 2, 1, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, c.relays, c.auditors, simlog.Tiles)
				w.startBusy()
				time.Sleep(10 * time.Second)
				old := w.Open(signOld(log.Branch, 345_678).Note)
				if got := w.follow(w.relays[0], old, 10*time.Second); got.State != api.Consistent {
					t.Fatalf("the ticket brings %q", got.State)
				}
				time.Sleep(30 * time.Second) // Custody lets go.
				log.Set(simlog.Dark)
				lost := slices.Concat(w.homesOf(old)[:c.homes], w.relays[:2-c.homes])
				for _, name := range lost {
					w.SetDisk(name, kv.NewMemory())
				}
				if c.comeBack {
					for _, name := range lost {
						w.Boot(name)
					}
				} else {
					w.auditors = without(w.auditors, lost...)
				}
				w.held(30*time.Second, simlog.Head{Note: old.Bytes()})
				rival := oldFork(log, old.Size())
				w.Within(time.Minute, "a relay takes the rival", func() bool { return w.give(w.relays[2], rival) == api.Durable })
				w.exposed(20*time.Second, rival)
			})
		})
	}
}

func TestAForksRivalsAtTheirHomesArePublishedWithIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 8, simlog.Tiles)
		w.startBusy()
		honest, fork := signOld(log.Branch, 345_678), oldFork(log, 345_678)
		w.mustGive(w.relays[0], honest)
		time.Sleep(10 * time.Second)
		w.mustGive(w.relays[1], fork)
		w.everyAuditor(10*time.Second, "has both on its own disk", func(name string) bool { return w.lists(name, honest) && w.lists(name, fork) })
	})
}

func TestLostCopiesAreMadeAgainBeforeTheNextLoss(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 9, simlog.RFC6962)
		w.startBusy()
		heads := w.oldHeads(log, 1001, 1024, 40)
		w.giveAll(w.relays[0], heads)
		time.Sleep(30 * time.Second)
		log.Set(simlog.Dark)
		// Neighbours on the circle go, two at a time, until some heads have none of their first five auditors.
		for range 3 {
			w.SetDisk(w.auditors[0], kv.NewMemory())
			w.SetDisk(w.auditors[1], kv.NewMemory())
			w.auditors = w.auditors[2:]
			w.Within(time.Minute, "each head has three copies again", func() bool {
				return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.copies(h) < home.Copies })
			})
		}
		for _, h := range heads {
			w.held(10*time.Second, simlog.Head{Note: h.Bytes()})
		}
		for _, h := range heads[:12] {
			rival := oldFork(log, h.Size())
			w.mustGive(w.relays[1], rival)
			w.exposed(20*time.Second, rival)
		}
	})
}

func TestOneOfThreeAuditorsDownStopsNoReceipt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.startBusy()
		time.Sleep(10 * time.Second)
		w.Crash(w.auditors[0])
		for _, h := range w.oldHeads(log, 1001, 1024, 5) {
			if got := w.follow(w.relays[0], h, 20*time.Second); got.State != api.Consistent {
				t.Errorf("the ticket brings %q", got.State)
			}
		}
	})
}

func TestUnresolvedHeadsStayOffRelaysAndAreClearedWhenTheLogReturns(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			if kind != simlog.Tiles {
				needLong(t)
			}
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 4, 5, kind)
				w.startBusy()
				log.Set(simlog.Dark)
				heads, fork := w.oldHeads(log, 1001, 38, 700), oldFork(log, 500_001)
				w.giveAll(w.relays[0], append(heads, w.Open(fork.Note)))
				w.everyAuditor(10*time.Second, "holds them all", func(name string) bool { return w.logStatus(name).Unresolved == len(heads)+1 })
				time.Sleep(30 * time.Second)
				for _, name := range w.relays {
					if public := w.public(name); len(public) > 1 {
						t.Errorf("%s has %d public heads", name, len(public))
					}
				}
				// This one misses the word that they are cleared.
				absent := w.auditors[0]
				w.Crash(absent)
				log.Set()
				w.auditors = w.auditors[1:]
				w.exposed(2*time.Minute, fork)
				cleared := func(name string) bool { return w.logStatus(name).Unresolved == 0 }
				w.everyAuditor(2*time.Minute, "has cleared them", cleared)
				w.Boot(absent)
				w.auditors = append(w.auditors, absent)
				w.everyAuditor(2*time.Minute, "has cleared them", func(name string) bool { return w.Status(name).Ready && cleared(name) })
				for _, h := range heads {
					if got := w.Verdict(absent, h); got != api.Consistent || w.copies(h) < home.Copies {
						t.Fatalf("size %d is %q, with %d copies", h.Size(), got, w.copies(h))
					}
				}
			})
		})
	}
}

func TestAProofReachesEveryAuditorThoughItsLeadNeverClearedTheHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 5, simlog.Tiles)
		var blocked atomic.Bool
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(_, method string) bool { return blocked.Load() && strings.HasPrefix(method, "home.keep") }}
		}
		w.startBusy()
		log.Set(simlog.Dark)
		old := signOld(log.Branch, 345_678)
		w.mustGive(w.relays[0], old)
		time.Sleep(time.Minute)
		blocked.Store(true)
		log.Set()
		w.everyAuditor(5*time.Minute, "finds it consistent", func(name string) bool { return w.Verdict(name, w.Open(old.Note)) == api.Consistent })
	})
}

func TestALogWithoutAURLHasItsHeadsHeldAndItsRivalsProven(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize})
		w, fork := newWorld(t, 4, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true}).startBusy(), oldFork(log, 500_001)
		w.mustGive(w.relays[0], log.Head())
		w.mustGive(w.relays[0], fork)
		w.held(10*time.Second, fork)
		w.mustGive(w.relays[1], signOld(log.Branch, fork.Size))
		w.exposed(10*time.Second, fork)
	})
}

func TestAHeadThatComesAgainRightAfterItsHomesAreLostIsKeptAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 8, 4, simlog.Tiles)
		w.startBusy()
		time.Sleep(10 * time.Second)
		heads := w.oldHeads(log, 1001, 1024, 200)
		lost := w.homesOf(heads[0])
		heads = slices.DeleteFunc(heads, func(h head.Head) bool { return !slices.Equal(w.homesOf(h), lost) })
		w.giveAll(w.relays[0], heads)
		w.Within(10*time.Second, "the heads are at their homes", func() bool {
			return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.copies(h) < home.Copies })
		})
		time.Sleep(500 * time.Millisecond)
		for _, name := range lost {
			w.SetDisk(name, kv.NewMemory())
		}
		w.giveAll(w.relays[1], heads)
		for _, name := range lost {
			w.Boot(name)
		}
		time.Sleep(time.Minute)
		for _, h := range heads {
			if w.copies(h) < home.Copies {
				t.Fatalf("size %d has %d copies", h.Size(), w.copies(h))
			}
		}
	})
}
