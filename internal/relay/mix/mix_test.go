package mix

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// manyRelays is a network with far more relays than a round has carriers.
const manyRelays = 129

func TestTheFiftiethClientReleasesAndTheReceiptComesBack(t *testing.T) {
	for _, relays := range []int{3, 4, manyRelays} {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, relays, 2)
			heads := n.handIn(0, 20)
			for relay := range relays {
				n.visit(CrowdSize-1, address, relay)
			}
			n.wantHeld(10*time.Second, heads)
			n.crowdAt(0)
			n.wantReceipts(time.Second, heads)
			n.wantHeld(10*time.Second, n.handIn(0, 1))
		})
	}
}

func TestEveryRelayIsTheExitEquallyOften(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 5, 1)
		heads := n.handIn(0, 1000)
		n.crowdAt(0)
		n.wantReceipts(time.Second, heads)
		counts := map[string]int{}
		for _, exits := range n.exits {
			counts[exits[0]]++
		}
		for i := range 5 {
			if got := counts[relayName(i)]; got < 130 || got > 270 {
				t.Errorf("relay %d was the exit of %d heads in 1000", i, got)
			}
		}
	})
}

func TestLiarsOnTheRoadOnlyCostTime(t *testing.T) {
	forged := peer.Encode(receipt.Receipt{Auditor: "auditor-0", Signature: make([]byte, 64)})
	lies := map[string]func(*runner.Offer) *flow.Result{
		"silence":              func(*runner.Offer) *flow.Result { return nil },
		"refusal":              func(*runner.Offer) *flow.Result { return &flow.Result{} },
		"false interim result": func(*runner.Offer) *flow.Result { return &flow.Result{Receipt: forged, Interim: true} },
		"forgery":              func(*runner.Offer) *flow.Result { return &flow.Result{Receipt: forged} },
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, 8, 1)
				n.lieAt(1, lie)
				heads := n.handIn(0, 200)
				n.crowdAt(0)
				n.wantReceipts(3*time.Second, heads)
				if len(n.exits) != len(heads) {
					t.Errorf("only %d of %d heads reached an auditor", len(n.exits), len(heads))
				}
			})
		})
	}
}

func TestASlowLogShowsAHeadToNoSecondCarrier(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, manyRelays, 1)
		n.locked(func() { n.judging = 5 * time.Second })
		heads := n.handIn(0, 50)
		n.crowdAt(0)
		time.Sleep(4 * time.Second)
		n.locked(func() {
			if len(n.receipts) > 0 {
				t.Error("an interim result was taken for a receipt")
			}
		})
		n.wantReceipts(2*time.Second, heads)
		for _, exits := range n.exits {
			if len(exits) != 1 {
				t.Fatalf("a head came by %v", exits)
			}
		}
	})
}

func TestARelayCutOffFromAllOthersFindsItsWayAndRecovers(t *testing.T) {
	for name, friend := range map[string]string{"an auditor": "auditor-0", "one relay": relayName(77)} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, manyRelays, 1)
				n.Net.Partition(func(from, to string) bool {
					return from == relayName(0) && to != friend || to == relayName(0) && from != friend
				})
				n.locked(func() {
					n.upstream = func(relay string) (auditors, relays []string) {
						if relay == relayName(0) && strings.HasPrefix(friend, "relay") {
							return nil, []string{friend}
						}
						return []string{"auditor-0"}, nil
					}
				})
				heads := n.handIn(0, 1)
				n.crowdAt(0)
				n.wantReceipts(40*time.Second, heads)

				n.Net.Partition(nil)
				time.Sleep(10 * time.Second)
				heads = n.handIn(0, 100)
				n.crowdAt(0)
				n.wantReceipts(time.Second, heads)
				var exits []string
				for _, h := range heads {
					exits = append(exits, n.exits[h.ID()]...)
				}
				if slices.Sort(exits); len(slices.Compact(exits)) < 45 {
					t.Errorf("after the heal, 100 heads have only %d exits", len(slices.Compact(exits)))
				}
			})
		})
	}
}

func TestHeadsDoNotCircleAmongUpstreamRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, 1)
		n.Crash(relayName(3))
		outsider := n.Start(relayName(3), func(host.Env) func(context.Context) { return nil })
		next := map[string]string{relayName(0): relayName(1), relayName(1): relayName(2), relayName(2): relayName(0)}
		n.locked(func() { n.upstream = func(relay string) (_, _ []string) { return nil, []string{next[relay]} } })
		time.Sleep(time.Second)
		ended, began := make(chan bool, 1), time.Now()
		stream := must.Get(outsider.Net.Open(t.Context(), relayName(1), runner.StreamName, func(*peer.Stream) (peer.Receive, error) {
			return peer.Decoding(func(f *runner.Frame) error {
				for _, result := range f.Ordinary.Carrier.Results {
					ended <- result.Receipt != nil
				}
				return nil
			}), nil
		}))
		time.Sleep(2 * runner.Beat)
		stream.Send(peer.Encode(runner.Frame{Ordinary: runner.Parts{Carrier: runner.Part{Offers: []*runner.Offer{{Head: n.log.head(1).Bytes()}}}}}))
		if <-ended || time.Since(began) > 2*time.Second {
			t.Errorf("the head was given a receipt, or went round for %v", time.Since(began))
		}
	})
}

func TestHeadsOutlastAnOutageOfAllAuditors(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, 1)
		n.Crash("auditor-0")
		heads := n.handIn(0, 50)
		n.crowdAt(0)
		n.wantHeld(5*time.Minute, heads)
		n.startAuditor("auditor-0")
		n.wantReceipts(10*time.Second, heads)
	})
}

func TestAddedHeadsWaitForACrowd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, 1)
		heads := []head.Head{n.log.head(1)}
		n.mixes[0].Add(heads)
		n.mixes[0].Add(heads)
		n.wantHeld(time.Minute, heads)
		n.crowdAt(0)
		time.Sleep(5 * time.Second)
		n.locked(func() {
			if got := n.exits[heads[0].ID()]; len(got) != 1 {
				t.Errorf("the head came by %v, want one exit", got)
			}
		})
	})
}

func TestQuietFollowsTheCrowdsAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, 1)
		n.handIn(0, 1)
		want := func(quiet bool) {
			t.Helper()
			if with, without := n.mixes[0].Quiet(), n.mixes[1].Quiet(); with != quiet || without != quiet {
				t.Fatalf("quiet is %t with a pending head and %t without, want %t", with, without, quiet)
			}
		}
		want(false)
		time.Sleep(9 * time.Minute)
		want(true)
		n.crowdAt(2, 3)
		time.Sleep(time.Second)
		want(false)
	})
}

func TestARelayThatWasCutOffIsNotTheExitOfItsOwnHeads(t *testing.T) {
	for _, noticed := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, 8, 1)
			n.Net.Partition(func(from, to string) bool { return from == relayName(0) || to == relayName(0) })
			heads := n.handIn(0, 400)
			n.crowdAt(0)
			time.Sleep(10 * time.Second)
			n.locked(func() {
				n.upstream = func(relay string) (auditors, _ []string) {
					if relay != relayName(0) || !noticed {
						auditors = []string{"auditor-0"}
					}
					return auditors, nil
				}
			})
			time.Sleep(time.Minute)
			n.Net.Partition(nil)
			n.locked(func() { n.upstream = nil })
			n.wantReceipts(5*time.Second, heads)
			n.locked(func() {
				if own := slices.DeleteFunc(heads, func(h head.Head) bool { return n.exits[h.ID()][0] != relayName(0) }); len(own) > 150 {
					t.Errorf("it was the exit of %d of its 400 heads", len(own))
				}
			})
		})
	}
}

func TestALogThatEveryRoadRefusesHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, unknown := newNetwork(t, 4, 1), newTestLog(t, "mix.example/new")
		must.Do(n.envs[0].Directory.Offer(n.Amend(func(spec *directory.Spec) { spec.Logs = append(spec.Logs, unknown.signer.Config()) }).Bytes()))
		n.lieAt(1, func(offer *runner.Offer) *flow.Result {
			if len(offer.Head) > 1000 {
				return &flow.Result{}
			}
			return nil
		})
		for i := range 160 {
			n.mixes[0].HandIn(address(i), []Entry{{Head: unknown.head(int64(i+1), strings.Repeat("x", 60_000))}})
		}
		time.Sleep(time.Minute)
		heads := n.handIn(0, 100)
		n.crowdAt(0)
		n.wantReceipts(30*time.Second, heads)
	})
}
