package relay

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
)

// isProvenTo hands h in, and checks any proof in the answer as a client of treepollen/1 does.
func (w *world) isProvenTo(client netip.Addr, h head.Head) (proven bool, ticket string) {
	w.t.Helper()
	pollen := w.door.Pollen()
	results, ticket := w.door.Admit(w.t.Context(), intake.HandIn{Client: client, Heads: []head.Head{h}, Pollen: pollen})
	if results[0].Status != api.Durable {
		w.t.Errorf("the hand-in got %+v", results[0])
	}
	if results[0].Proof != nil {
		w.wantProof(h, api.Collected{State: api.Consistent, Common: string(pollen.Grains[0].Note), Proof: results[0].Proof}, "")
	}
	return results[0].Proof != nil, ticket
}

// A client of treepollen/1 knows no tickets. It hands a head in until the answer has a proof.
func TestAnOldHeadIsProvenToAClientThatIgnoresTickets(t *testing.T) {
	for _, round := range []struct{ untilCrowd, untilNext time.Duration }{{0, time.Minute}, {time.Minute, ticketLife}} {
		inWorld(t, roomyBudget, func(t *testing.T, w *world) {
			old, client, prober := w.old(oldSize), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
			if proven, _ := w.isProvenTo(client, old); proven {
				t.Fatal("the relay's own hashes prove the head")
			}
			time.Sleep(round.untilCrowd)
			w.crowd()
			time.Sleep(round.untilNext)
			if proven, _ := w.isProvenTo(prober, old); proven {
				t.Error("another client learns that the head was handed in")
			}
			if proven, _ := w.isProvenTo(client, old); !proven {
				t.Errorf("%v later, the second hand-in of a judged head gets no proof", round.untilNext)
			}
			w.crowd()
			time.Sleep(time.Minute)
			if proven, _ := w.isProvenTo(client, old); proven {
				t.Error("the address is known by the head even after it has had its proof")
			}
		})
	}
}

func TestAClientThatIgnoresTicketsAndMovesGetsItsProof(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		old := w.old(oldSize)
		w.isProvenTo(netip.MustParseAddr("192.0.2.1"), old)
		w.crowd()
		time.Sleep(time.Minute)
		var symptom error
		if proven, _ := w.isProvenTo(netip.MustParseAddr("192.0.2.2"), old); !proven {
			symptom = errors.New("from its new address, the client gets no proof")
		}
		knownbug.Expect(t, "M1", symptom)
	})
}

// Such a client starts each round at the next relay of its list.
func TestAClientThatIgnoresTicketsGetsItsProofAtTheNextRelay(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		old, client := w.old(oldSize), netip.MustParseAddr("192.0.2.1")
		w.isProvenTo(client, old)
		w.crowd()
		time.Sleep(time.Minute)
		w.door = w.relays[(slices.Index(w.relays, w.door)+1)%len(w.relays)]
		var symptom error
		if proven, _ := w.isProvenTo(client, old); !proven {
			symptom = errors.New("at the next relay, the client gets no proof")
		}
		knownbug.Expect(t, "S8", symptom)
	})
}

// Others may share the address of a client that follows tickets.
func TestACollectedTicketServesNoLaterHandIn(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		inWorld(t, roomyBudget, func(t *testing.T, w *world) {
			old, client := w.old(oldSize), netip.MustParseAddr("192.0.2.1")
			_, ticket := w.isProvenTo(client, old)
			w.crowd()
			time.Sleep(delay)
			w.collect(ticket)
			time.Sleep(time.Minute)
			if proven, _ := w.isProvenTo(client, old); proven {
				t.Errorf("collected after %v: the answer shows the earlier hand-in", delay)
			}
		})
	}
}

func TestUnclaimedTicketsStayInBoundsAndGiveWayToNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ts := newTickets(1 << 20)
		for client := range 2000 {
			held := &ticket{client: visitor.Of(address(client)), slots: []slot{{tree: head.Tree{N: 1}}, {tree: head.Tree{N: 2}}, {tree: head.Tree{N: 2}}}}
			ts.issue(held)
			for i := range held.slots {
				ts.note(held, i, bridged)
			}
			time.Sleep(time.Minute)
			if ts.expire(); !held.kept || ts.used > ts.size || len(ts.unclaimed) != 2*len(ts.byID) {
				t.Fatalf("client %d: kept %v; %d bytes, %d claims of %d tickets", client, held.kept, ts.used, len(ts.unclaimed), len(ts.byID))
			}
		}
		time.Sleep(unclaimedLife)
		if ts.expire(); ts.used+len(ts.unclaimed)+len(ts.byClient) > 0 {
			t.Errorf("%d bytes and %d claims are left", ts.used, len(ts.unclaimed))
		}
	})
}

// wantNoTrace has a neighbour at the client's address probe for a head whose ticket nobody has collected.
func (w *world) wantNoTrace(in intake.HandIn) {
	w.t.Helper()
	w.crowd()
	time.Sleep(time.Minute)
	if proven, _ := w.isProvenTo(in.Client, in.Heads[0]); proven {
		w.t.Error("whoever shares the address learns that it handed the head in")
	}
}

// A page may be closed before its first collect.
func TestAClientThatKnowsTicketsLeavesNoTraceAtItsAddress(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		in := intake.HandIn{Client: address(0), Heads: []head.Head{w.old(oldSize)}, Pollen: w.door.Pollen(), Collects: true}
		_, ticket := w.door.Admit(t.Context(), in)
		w.wantNoTrace(in)
		time.Sleep(ticketLife)
		if _, kept := w.door.Collect(ticket); kept {
			t.Error("the relay remembers the client past a ticket's life")
		}
	})
}

// No client collects for a head that it was told to take elsewhere.
func TestAHandInThatGotRetryLeavesNoTraceAtItsAddress(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		in := intake.HandIn{Client: address(0), Heads: []head.Head{w.old(oldSize)}, Pollen: w.door.Pollen()}
		late, cancel := context.WithCancel(t.Context())
		cancel()
		if results, ticket := w.door.Admit(late, in); results[0].Status != api.Retry || ticket == "" {
			t.Fatalf("a head without copies got %q and the ticket %q", results[0].Status, ticket)
		}
		w.wantNoTrace(in)
	})
}

// Nothing tells this neighbour from the client of treepollen/1 that comes back for its proof.
func TestAClientThatIgnoresTicketsLeavesNoTraceAtItsAddress(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		old := w.old(oldSize)
		w.isProvenTo(address(0), old)
		w.crowd()
		time.Sleep(time.Minute)
		var symptom error
		if proven, _ := w.isProvenTo(address(0), old); proven {
			symptom = errors.New("whoever shares the address learns that it handed the head in")
		}
		knownbug.Expect(t, "Z1", symptom)
	})
}
