package sim_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// misledWorld has an idle log of 1,000 entries, which shows its first auditor a fork of 1,100.
func misledWorld(t *testing.T, kind simlog.API) (*world, *simlog.Log) {
	log := logOfSize(kind, 1000)
	w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
	w.BootAll()
	w.pollenReaches(time.Minute, 1000)
	log.Show(log.Fork("victim", 1000).Lead(100), w.auditors[0])
	w.Within(time.Minute, "the auditor is on the fork", func() bool { return w.logStatus(w.auditors[0]).Size == 1100 })
	log.Show(log.Branch, w.auditors[0])
	return w, log
}

func TestANewAuditorTakesNoTipFromOneThatTheLogLiedTo(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for _, firstAnswer := range []time.Duration{0, 4 * time.Second} {
			t.Run(string(kind)+" answers after "+firstAnswer.String(), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					w, log := misledWorld(t, kind)
					const joiner = "auditor-new"
					misled := w.auditors[0]
					var asked atomic.Bool
					w.frontOf(joiner, func(*http.Request) *http.Response {
						if !asked.Swap(true) {
							time.Sleep(firstAnswer)
						}
						return nil
					})
					w.addNodes(directory.Auditor, []string{joiner}, true)
					w.Within(time.Minute, "the new auditor is ready", func() bool { return w.Status(joiner).Ready })
					time.Sleep(30 * time.Second)
					next := log.Grow(200)
					time.Sleep(time.Minute)
					// A change of auditors makes the others ask for tips too.
					for _, name := range without(w.auditors, misled) {
						if size, verdict := w.logStatus(name).Size, w.Verdict(name, w.Open(next.Note)); size != next.Size || verdict != api.Consistent {
							t.Errorf("%s is at %d, and calls the true head %q", name, size, verdict)
						}
					}
				})
			})
		}
	}
}

func TestARelayThatFollowedAShortForkProvesNewerHeads(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := misledWorld(t, kind)
				name := w.relays[0]
				w.Net.Partition(func(from, to string) bool { return from == name && slices.Contains(w.auditors[1:], to) })
				w.Within(2*time.Minute, "the relay is on the fork", func() bool { return w.logStatus(name).Size == 1100 })
				w.Net.Partition(nil)
				newer := log.Grow(200)
				w.pollenReaches(2*time.Minute, newer.Size)
				w.pollenReaches(2*time.Minute, log.Grow(100).Size)
				w.Traffic(w.relays, 15)
				relay := w.Node(name).Relay
				results, ticket := relay.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{w.Open(newer.Note)}, Pollen: relay.Pollen()})
				if results[0].Status != api.Durable {
					t.Fatalf("the answer is %+v", results[0])
				}
				time.Sleep(10 * time.Minute)
				if got, kept := relay.Collect(ticket); kept && got[0].State == api.Waiting {
					t.Error("a true head has no proof after ten minutes")
				}
				if size := w.logStatus(name).Size; size != log.Head().Size {
					t.Errorf("the mirror is at %d", size)
				}
			})
		})
	}
}

func TestForkedHeadsGetTheirVerdictsAfterOneLyingPoll(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const poll = 20 * time.Second
				log := logOfSize(kind, 1000)
				w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Poll = poll.String() })
				w.startBusy()
				time.Sleep(poll)
				view := log.Fork("victim", 1000).Lead(100)
				polled, brought := view.Head(), view.Sign(1050)
				// The worst place for the lie is the auditor that the others ask about these heads.
				misled := w.homesOf(w.Open(brought.Note))[0]
				log.Show(view, misled)
				w.held(2*poll, polled)
				w.mustGive(w.relays[0], brought)
				w.Within(poll, "it proves the client's head", func() bool { return w.Verdict(misled, w.Open(brought.Note)) == api.Consistent })
				log.Show(log.Branch, misled)
				log.Grow(200)
				for _, forked := range []simlog.Head{polled, brought} {
					t.Log(w.everyAuditor(4*poll, "calls the forked head conflicting", func(name string) bool {
						return name == misled || w.Verdict(name, w.Open(forked.Note)) == api.Conflicting
					}))
				}
			})
		})
	}
}
