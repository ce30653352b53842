package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func ticketing(collect http.HandlerFunc) *relay {
	r := saying(api.Durable)
	r.ticket, r.routes = "ticket", map[string]http.HandlerFunc{api.CollectPath: collect}
	return r
}

func collected(heads ...api.Collected) http.HandlerFunc { return serving(api.Collection{Heads: heads}) }

func TestOldHeadIsLetGoWithinTheRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		var asked []time.Duration
		net := network{"relay": ticketing(func(w http.ResponseWriter, r *http.Request) {
			switch asked = append(asked, time.Since(start)); len(asked) {
			case 1:
				collected(api.Collected{State: api.Waiting})(w, r)
			case 2:
				w.WriteHeader(http.StatusTooManyRequests)
			default:
				collected(api.Collected{State: api.Consistent, Reason: api.HeadRate, Common: cosigned(public, auditorA, auditorB), Proof: history.Proof(7, 20)})(w, r)
			}
		})}
		c := open(t, config(net.relays("relay"), ""), signer.Head(history.Tree(7)))
		o := must.Get(c.Pollinate(t.Context()))[0]
		if o.CoveredBy.ID() != public.ID() || !o.OverBudget || o.Cause != "" || len(c.Held()) > 0 {
			t.Errorf("got %+v", o)
		}
		if want := []time.Duration{2 * time.Second, 5 * time.Second, 9500 * time.Millisecond}; !slices.Equal(asked, want) || time.Since(start) != want[2] {
			t.Errorf("asked at %v, and returned after %v", asked, time.Since(start))
		}
	})
}

func TestUnprovenHeadStaysAndHasItsCause(t *testing.T) {
	proof, vouched := history.Proof(7, 20), cosigned(public, auditorA, auditorB)
	stranger := string(headtest.NewSigner("stranger").Sign(public.Tree()))
	for _, test := range []struct {
		relay *relay
		want  client.Cause
		takes time.Duration
	}{
		{saying(api.Retry), client.NotTaken, 0},
		{saying(api.Durable), client.NoProof, 0},
		{ticketing(collected(api.Collected{State: api.Waiting})), client.Waiting, client.DefaultWait},
		{ticketing(collected()), client.Waiting, client.DefaultWait},
		{ticketing(http.NotFound), client.TicketLost, 2 * time.Second},
		{ticketing(collected(api.Collected{State: api.Held})), client.Unjudged, client.DefaultWait},
		{ticketing(collected(api.Collected{State: api.Consistent, Common: cosigned(public, auditorA), Proof: proof})), client.NoQuorum, 2 * time.Second},
		{ticketing(collected(api.Collected{State: api.Consistent, Common: stranger, Proof: proof})), client.UnknownKey, 2 * time.Second},
		{ticketing(collected(api.Collected{State: api.Consistent, Common: vouched, Proof: proof[1:]})), client.BadProof, 2 * time.Second},
		{ticketing(collected(api.Collected{State: api.Conflicting, Evidence: json.RawMessage(`{}`)})), client.BadProof, 2 * time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			start := time.Now()
			c := open(t, config(network{"relay": test.relay}.relays("relay"), ""), signer.Head(history.Tree(7)))
			outcomes, err := c.Pollinate(t.Context())
			if o := outcomes[0]; o.Cause != test.want || len(c.Held()) != 1 || time.Since(start) != test.takes || (err != nil) != (test.want == client.NotTaken) {
				t.Errorf("want %q, got %q and %v after %v", test.want, o.Cause, err, time.Since(start))
			}
		})
	}
}

func TestAVictimFollowsAHeldTicketToItsVerdict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		net := network{"relay": ticketing(func(w http.ResponseWriter, r *http.Request) {
			said := api.Collected{State: api.Held}
			if time.Since(start) > 8*time.Second {
				said = api.Collected{State: api.Conflicting, Evidence: accusation}
			}
			collected(said)(w, r)
		})}
		if outcomes, err := open(t, config(net.relays("relay"), ""), victim).Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) {
			t.Errorf("got %+v, %v", outcomes, err)
		}
	})
}

func TestAHeldHeadMakesNoLaterRoundLonger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := open(t, config(network{"relay": ticketing(collected(api.Collected{State: api.Held}))}.relays("relay"), ""), victim)
		for round := range 6 {
			start := time.Now()
			if must.Get(c.Pollinate(t.Context())); time.Since(start) < client.DefaultWait || time.Since(start) > 2*client.DefaultWait {
				t.Errorf("round %d took %v", round, time.Since(start))
			}
		}
	})
}

func TestTheWaitEndsWithTheContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		c := open(t, config(network{"relay": ticketing(collected())}.relays("relay"), ""), victim)
		if _, err := c.Pollinate(ctx); err != nil || time.Since(start) != time.Second {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
	})
}

func TestVerdictsReachTheRightHeads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// The first relay takes one head, so the second one's ticket counts from another.
		old := signer.Head(history.Tree(7))
		net := network{
			"first": {say: func(h head.Head) api.Result {
				return api.Result{Status: map[bool]string{true: api.Durable, false: api.Retry}[h.Size() == 1]}
			}},
			"second": ticketing(collected(
				api.Collected{State: api.Conflicting, Evidence: accusation},
				api.Collected{State: api.Consistent, Common: cosigned(public, auditorA, auditorB), Proof: history.Proof(7, 20)},
			)),
		}
		o, err := open(t, config(net.relays("first", "second"), ""), signer.Head(history.Tree(1)), victim, old).Pollinate(t.Context())
		if !errors.Is(err, client.ErrConflict) || o[0].Cause != client.NoProof || o[1].Conflict == nil || o[2].CoveredBy.IsZero() {
			t.Errorf("got %+v, %v", o, err)
		}
	})
}

// At night a crowd takes 400 s, and a ticket does not outlive its round.
func TestAHeadIsProvenWhereCrowdsAreSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var start time.Time
		net := network{"relay": ticketing(func(w http.ResponseWriter, r *http.Request) {
			got := api.Collected{State: api.Waiting}
			if time.Since(start) > 400*time.Second {
				got = api.Collected{State: api.Consistent, Common: cosigned(public, auditorA, auditorB), Proof: history.Proof(7, 20)}
			}
			collected(got)(w, r)
		})}
		c := open(t, config(net.relays("relay"), ""), signer.Head(history.Tree(7)))
		for range 6 {
			start = time.Now()
			if must.Get(c.Pollinate(t.Context())); time.Since(start) > 8*time.Minute {
				t.Errorf("a round took %v", time.Since(start))
			}
		}
		if len(c.Held()) > 0 {
			t.Error("after six rounds the head is still unproven")
		}
	})
}

func TestEvidenceOfUnresolvedRivalsIsAConflict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		own := signer.Head(history.Tree(7))
		_, e := evidence.Judge(own, signer.Head(history.Fork(3, 7, "rival").Tree(7)), evidence.Link{})
		net := network{"relay": ticketing(collected(api.Collected{State: api.Conflicting, Reason: api.Unresolved, Evidence: must.Get(json.Marshal(e))}))}
		if _, err := open(t, config(net.relays("relay"), ""), own).Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAClientWithItsOwnAuditorsAsksForAllCosignatures(t *testing.T) {
	r := honestRelay()
	r.pollen, r.fullPollen = []string{cosigned(public, auditorA)}, r.pollen
	c := open(t, config(network{"relay": r}.relays("relay"), ""), signer.Head(history.Tree(7)))
	for _, want := range []client.Cause{client.NoQuorum, ""} {
		if got := must.Get(c.Pollinate(t.Context()))[0]; got.Cause != want {
			t.Errorf("got %+v, want %q", got, want)
		}
	}
}

func TestEachOfTwoRelaysIsAskedForAllCosignatures(t *testing.T) {
	helpful, stingy := honestRelay(), honestRelay()
	helpful.pollen, helpful.fullPollen = []string{cosigned(public, auditorA)}, helpful.pollen
	stingy.pollen, stingy.fullPollen = helpful.pollen, helpful.pollen
	for _, order := range [][]string{{"helpful", "stingy"}, {"stingy", "helpful"}} {
		c := open(t, config(network{"helpful": helpful, "stingy": stingy}.relays(order...), ""), signer.Head(history.Tree(7)))
		for range 4 {
			must.Get(c.Pollinate(t.Context()))
		}
		if len(c.Held()) > 0 {
			t.Errorf("with %v, the head is unproven after four rounds", order)
		}
	}
}

func TestNoOtherHeadsWaitDelaysANewConflict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relay := ticketing(collected(api.Collected{State: api.Waiting}, api.Collected{State: api.Waiting}))
		relay.say = accusing(accusation).say
		c, began := open(t, config(network{"relay": relay}.relays("relay"), ""), victim, signer.Head(history.Tree(7))), time.Now()
		if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) || time.Since(began) > 0 {
			t.Errorf("after %v, the round gives %v", time.Since(began), err)
		}
	})
}

func TestAFurtherConflictLeavesOtherHeadsTheirWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relay := ticketing(http.NotFound)
		relay.say = accusing(accusation).say
		c := open(t, config(network{"relay": relay}.relays("relay"), ""), victim, signer.Head(history.Tree(7)))
		_, _ = c.Pollinate(t.Context())
		for root := range byte(2) {
			must.Do(c.Carry(signer.Head(head.Tree{N: 15, Hash: head.Hash{root}})))
		}
		began := time.Now()
		if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) || time.Since(began) == 0 {
			t.Errorf("without asking for a verdict, the round gives %v", err)
		}
	})
}
