package mix

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"keelstone.example/treepollen/head"
)

func TestFortyNineClientsReleaseNothingAndTheFiftiethEverything(t *testing.T) {
	for _, size := range []struct{ relays, carriers, senders int }{{3, 2, 1}, {7, 6, 2}, {40, 16, 4}} {
		for _, othersDrop := range []bool{false, true} {
			t.Run(fmt.Sprint(size.relays, " relays, others drop: ", othersDrop), func(t *testing.T) {
				r := newRing(t, size.relays, size.carriers, size.senders)
				var heads []head.Head
				for client := range CrowdSize - 1 {
					heads = append(heads, r.handIn(0, client, int64(client+1)))
				}
				for range 20 {
					for relay := range r.cores {
						r.visit(relay, 0, CrowdSize-1)
					}
					r.ticks(1)
				}
				if len(r.left) > 0 {
					t.Fatalf("%d heads left with 49 clients", len(r.left))
				}
				for relay := 1; relay < size.relays; relay++ {
					r.drops[relay] = othersDrop
				}
				r.visit(0, CrowdSize, 1)
				r.wantOut(t, 8, heads...)
			})
		}
	}
}

func TestClientsWithoutAnAddressOrAValidHeadDoNotCount(t *testing.T) {
	r := newRing(t, 3, 2, 1)
	h := r.handIn(0, 0, 1)
	r.visit(0, 1, CrowdSize-2)
	r.cores[0].HandIn(netip.Addr{}, nil, 1)
	r.cores[0].HandIn(address(999), nil, 0)
	r.wantHeld(t, h)
}

func TestACrowdIsUsedOnce(t *testing.T) {
	r := newRing(t, 7, 6, 2)
	for relay := range r.cores {
		r.visit(relay, 0, 3*CrowdSize)
	}
	r.ticks(1)
	r.wantHeld(t, r.handIn(0, 0, 1))
}

func TestLiarsCannotFakeAPooledCrowd(t *testing.T) {
	r := newRing(t, 40, 16, 4)
	r.visit(30, 0, CrowdSize) // An honest crowd from before the head must not help them.
	r.ticks(1)
	h := r.handIn(0, 0, 1)
	for range 100 {
		for _, liar := range r.names[37:] {
			if err := r.cores[0].Receive(liar, true, Part{Crowd: true}); err != nil {
				t.Fatal(err)
			}
		}
		for _, stranger := range append([]string{"auditor-0"}, r.names[:24]...) {
			if r.cores[0].Receive(stranger, true, Part{Crowd: true}) == nil {
				t.Fatalf("took a part from %s, which is no sender", stranger)
			}
		}
		for _, sender := range r.names[24:] {
			_ = r.cores[0].Receive(sender, false, Part{Crowd: true})
		}
		r.step()
	}
	r.wantHeld(t, h)
	r.visit(30, 0, CrowdSize)
	r.wantOut(t, 3, h)
}

func TestAnInheritedHeadWaitsForACrowdThatStartsAfterIt(t *testing.T) {
	r := newRing(t, 3, 2, 1)
	first, second := r.log.head(1), r.log.head(2)
	r.visit(0, 0, 30)
	r.cores[0].Add([]head.Head{first})
	r.visit(0, 30, CrowdSize-1)
	r.cores[0].Add([]head.Head{second})
	r.wantHeld(t, first)
	r.visit(0, 100, 1)
	r.wantOut(t, 3, first)
	r.visit(0, 200, CrowdSize-1)
	r.wantHeld(t, second)
	r.visit(0, 300, 1)
	r.wantOut(t, 3, second)
}

func TestALowerThresholdDoesNotCountOldParts(t *testing.T) {
	r := newRing(t, 40, 16, 4)
	h := r.handIn(0, 0, 1)
	for _, liar := range r.names[37:] {
		_ = r.cores[0].Receive(liar, true, Part{Crowd: true})
	}
	smaller := r.views[0]
	smaller.Carriers, smaller.Senders = 8, 2
	r.cores[0].SetView(smaller)
	r.wantHeld(t, h)
	r.visit(38, 0, CrowdSize)
	r.visit(39, 0, CrowdSize)
	r.wantOut(t, 3, h)
}

// The model keeps every client and report, and knows nothing of the core's
// bookkeeping: a head is free once its relay has closed a crowd with it, or
// enough senders have reported since it came.
func TestReleasesAgreeWithANaiveModel(t *testing.T) {
	const senders = 2
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRing(t, 7, 6, senders)
		clients, free := map[int]bool{}, map[head.ID]bool{}
		reporters := map[head.ID]map[int]bool{}
		for event := range 600 {
			switch client, draw := random.IntN(70), random.IntN(100); {
			case draw < 4:
				reporters[r.handIn(0, client, int64(event+1)).ID()] = map[int]bool{}
				clients[client] = true
			case draw < 5:
				sender := 1 + random.IntN(3)
				_ = r.cores[0].Receive(r.names[sender], true, Part{Crowd: true})
				for _, since := range reporters {
					since[sender] = true
				}
			case draw < 80:
				r.visit(0, client, 1)
				clients[client] = true
			default:
				r.step()
				freeByModel(clients, reporters, senders, free)
			}
			for id := range r.left {
				if !free[id] {
					t.Fatalf("seed %d, event %d: a head left early", seed, event)
				}
			}
		}
		r.ticks(5)
		freeByModel(clients, reporters, senders, free)
		if len(r.published) != len(free) {
			t.Fatalf("seed %d: %d heads had a crowd, and %d are out", seed, len(free), len(r.published))
		}
	}
}

func freeByModel(clients map[int]bool, reporters map[head.ID]map[int]bool, senders int, free map[head.ID]bool) {
	for id, since := range reporters {
		if len(clients) >= CrowdSize || len(since) >= senders {
			free[id] = true
		}
	}
	if len(clients) >= CrowdSize {
		clear(clients)
	}
}
