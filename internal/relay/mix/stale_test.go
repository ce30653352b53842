package mix

import (
	"context"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/round"
)

// Relay 1 reaches the auditor only through a liar, which keeps its signed report for later.
func TestAReportThatALiarKeptBackFreesNoLaterHead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 20, 1)
		time.Sleep(5 * time.Second)
		var kept round.Question
		round.Method.Handle(n.envs[0].Mux, func(_ context.Context, _ string, q round.Question) (round.Answer, error) {
			n.locked(func() {
				if q.Report.Crowd && kept.Relay == "" {
					kept = q
				}
			})
			return round.Answer{}, context.Canceled
		})
		n.Net.Partition(func(from, to string) bool { return from == relayName(1) && strings.HasPrefix(to, "auditor") })
		n.locked(func() {
			n.upstream = func(relay string) (auditors, relays []string) {
				if relay == relayName(1) {
					return nil, []string{relayName(0)}
				}
				return []string{"auditor-0"}, nil
			}
		})
		time.Sleep(5 * time.Second)
		n.crowdAt(1) // It leaves alone.
		time.Sleep(5 * time.Minute)
		heads := n.handIn(19, 1)
		n.claimCrowds(0)
		n.wantHeld(10*time.Second, heads)
		n.locked(func() {
			if !kept.Report.Crowd {
				t.Fatal("the liar has no report to keep")
			}
		})
		_, _ = round.Method.Call(t.Context(), n.envs[0].Net, "auditor-0", kept)
		n.wantHeld(10*time.Second, heads)
	})
}

func TestReportsThatWaitedAtAPausedGathererFreeNoLaterHead(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 3 * time.Second, time.Minute} {
		t.Run(pause.String(), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, 5, 1)
				time.Sleep(5 * time.Second)
				n.Endpoint("auditor-0").Pause()
				n.crowdAt(0, 1) // They leave alone.
				time.Sleep(pause)
				heads := n.handIn(4, 1)
				time.Sleep(100 * time.Millisecond)
				n.Endpoint("auditor-0").Resume()
				n.wantHeld(30*time.Second, heads)
			})
		})
	}
}

// The gatherer cannot tell a second crowd from a claim of one, so this is a stated limit: see
// journal/mix-rounds.md. The test holds it to the heads that came before a true crowd.
func TestAfterACrowdLeftAloneAClaimFreesOnlyTheHeadsBeforeIt(t *testing.T) {
	for name, second := range map[string]func(*network){
		"a true crowd": func(n *network) { n.crowdAt(0) },
		"a liar":       func(n *network) { n.claimCrowds(0) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, 20, 1)
				earlier := n.handIn(19, 1)
				n.crowdAt(1) // It leaves alone.
				n.wantHeld(10*time.Second, earlier)
				later := n.handIn(19, 1)
				n.wantHeld(5*time.Minute, earlier)
				second(n)
				n.wantReceipts(2*time.Second, earlier)
				n.wantHeld(time.Minute, later)
			})
		})
	}
}
