package mix

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/round"
)

// large is the smallest network in which a crowd waits long for a round. It needs four crowds.
const large = 40

// claimCrowds makes a relay say without end that it holds a crowd.
func (n *network) claimCrowds(relay int) {
	ctx, cancel := context.WithCancel(context.Background())
	n.t.Cleanup(cancel)
	go func() {
		q := round.Question{Relay: relayName(relay), Serial: 1 << 63, Report: round.Report{Crowd: true, Spread: true, Until: 1 << 62}}
		for ; clock.Sleep(ctx, 100*time.Millisecond); q.Serial++ {
			a, _ := round.Method.Call(ctx, n.envs[relay].Net, "auditor-0", q)
			q.Report.Round = a.News.Round
		}
	}()
}

// startRounds closes a round on crowds that relays hold.
func (n *network) startRounds(size int, addr func(int) netip.Addr) {
	n.t.Helper()
	for range 2 {
		heads := n.handIn(size-1, 1)
		n.visit(CrowdSize, addr, 0, 1, 2, 3)
		n.wantReceipts(2*time.Second, heads)
	}
}

func TestARoundReleasesAQuietRelaysHeads(t *testing.T) {
	for relays, need := range map[int]int{3: 1, 4: 2, 12: 2, large: 4} {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, relays, 3)
			heads := n.handIn(relays-1, 1)
			for relay := range need {
				n.wantHeld(30*time.Second, heads)
				n.crowdAt(relay)
			}
			n.wantReceipts(1500*time.Millisecond, heads)
		})
	}
}

func TestFewerLiarsThanARoundNeedsReleaseNothing(t *testing.T) {
	for relays, liars := range map[int]int{4: 1, 6: 1, large: 3} {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, relays, 2)
			n.crowdAt(liars) // It leaves alone, before the head comes.
			time.Sleep(time.Second)
			heads := n.handIn(relays-1, 1)
			for relay := range relays {
				n.visit(CrowdSize-1, address, relay)
			}
			for liar := range liars {
				n.claimCrowds(liar)
			}
			n.wantHeld(4*time.Minute, heads)
			n.crowdAt(liars)
			n.wantReceipts(1500*time.Millisecond, heads)
		})
	}
}

func TestFillingOneCrowdFlushesNothingWhileThereAreRounds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, large, 2)
		n.startRounds(large, address)
		heads := n.handIn(9, 1)
		n.visit(1000, spreadAddress, 9)
		n.wantHeld(170*time.Second, heads)
		n.wantReceipts(12*time.Second, heads) // Rounds have stopped, and it has a crowd.
	})
}

func TestOneRangeClosesNoRoundWhereClientsAreSpread(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, large, 2)
		n.startRounds(large, spreadAddress)
		heads := n.handIn(9, 1)
		for relay := range large {
			n.visit(1000, address, relay)
		}
		n.wantHeld(time.Minute, heads)
		n.visit(spreadSize, spreadAddress, 0, 1, 2, 3)
		n.wantReceipts(1500*time.Millisecond, heads)
	})
}

func TestRoundsOutliveTheirGatherer(t *testing.T) {
	for name, fault := range map[string]func(*network, string){
		"crash": func(n *network, name string) { n.Crash(name) },
		"pause": func(n *network, name string) { n.Endpoint(name).Pause() },
		"wipe":  func(n *network, name string) { n.Crash(name); n.startAuditor(name) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, large, 4)
				n.startRounds(large, address)
				heads := n.handIn(9, 1)
				fault(n, n.Directory().Auditors()[0].Name)
				n.crowdAt(0, 1, 2, 3)
				n.wantReceipts(15*time.Second, heads)
				n.wantHeld(20*time.Second, n.handIn(9, 1))
			})
		})
	}
}

func TestEachSideOfAPartitionHasRoundsOfItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, large, 2)
		n.startRounds(large, address)
		odd := func(name string) bool { return name[len(name)-1]%2 == 1 }
		n.Net.Partition(func(from, to string) bool { return odd(from) != odd(to) })
		n.locked(func() {
			n.upstream = func(relay string) (auditors, _ []string) {
				return slices.DeleteFunc([]string{"auditor-0", "auditor-1"}, func(a string) bool { return odd(a) != odd(relay) }), nil
			}
		})
		left, right := n.handIn(20, 1), n.handIn(21, 1)
		n.crowdAt(0, 2, 4, 6)
		n.wantReceipts(30*time.Second, left)
		n.wantHeld(time.Second, right)
		n.crowdAt(1, 3, 5, 7)
		n.wantReceipts(30*time.Second, right)
	})
}

func TestRoundsPassThroughRelaysThatCannotFakeThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 6, 1)
		n.Net.Partition(func(from, to string) bool { return strings.HasPrefix(to, "auditor") && from != relayName(0) })
		n.locked(func() {
			n.upstream = func(relay string) (auditors, relays []string) {
				switch relay {
				case relayName(0):
					return []string{"auditor-0"}, nil
				case relayName(5):
					return nil, []string{relayName(4), relayName(1)}
				}
				return nil, []string{relayName(0)}
			}
		})
		round.Method.Handle(n.envs[4].Mux, func(_ context.Context, _ string, q round.Question) (round.Answer, error) {
			return round.Answer{News: round.News{Round: q.Serial, Frees: true}, Auditor: "auditor-0", Signature: make([]byte, 64)}, nil
		})
		heads := n.handIn(5, 1)
		n.wantHeld(time.Minute, heads)
		n.crowdAt(2, 3)
		n.wantReceipts(3*time.Second, heads)
	})
}

func TestARelayCannotReportForAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, 1)
		for _, name := range []string{relayName(1), "auditor-0", "nobody"} {
			q := round.Question{Relay: name, Serial: 1 << 63, Report: round.Report{Crowd: true}, Signature: make([]byte, 64)}
			if _, err := round.Method.Call(t.Context(), n.envs[0].Net, "auditor-0", q); err == nil {
				t.Errorf("a report in the name of %s was taken", name)
			}
		}
	})
}
