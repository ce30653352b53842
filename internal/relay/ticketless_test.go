package relay

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
)

// isProvenTo hands h in, and checks any proof in the answer.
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
func TestAClientThatNeverCollectsLeavesNoTraceAtItsAddress(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		in := intake.HandIn{Client: address(0), Heads: []head.Head{w.old(oldSize)}, Pollen: w.door.Pollen()}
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

// So does a client of the first release.
func TestAClientThatIgnoresTicketsGetsItsOldHeadProven(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		old, symptom := w.old(oldSize), errors.New("five rounds bring no proof, so the client keeps the head")
		for range 5 {
			if proven, _ := w.isProvenTo(address(0), old); proven {
				symptom = nil
			}
			w.crowd()
			time.Sleep(10 * time.Second)
		}
		knownbug.Expect(t, "M1", symptom)
	})
}
