package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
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
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		const joiner = "auditor-new"
		w.addNodes(directory.Auditor, []string{joiner}, true)
		w.Within(time.Minute, "the new auditor is ready", func() bool { return w.Status(joiner).Ready })
		time.Sleep(30 * time.Second)
		next := log.Grow(200)
		time.Sleep(time.Minute)
		var symptom error
		if size := w.logStatus(joiner).Size; size == 1100 {
			symptom = fmt.Errorf("the new auditor is on the fork, and calls the true head %s", w.Verdict(joiner, w.Open(next.Note)))
		} else if size != next.Size {
			t.Fatalf("the new auditor is at %d", size)
		}
		knownbug.Expect(t, "K130", symptom)
	})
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
				var symptom error
				if got, kept := relay.Collect(ticket); kept && got[0].State == api.Waiting {
					symptom = fmt.Errorf("a true head has no proof after ten minutes, and the mirror is at %d", w.logStatus(name).Size)
				}
				knownbug.Expect(t, "K131", symptom)
			})
		})
	}
}
