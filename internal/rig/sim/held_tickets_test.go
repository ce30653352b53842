package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAHeldTicketBringsTheEvidenceThatItsRelayGetsLater(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := quietWorld(t, 3, 3, directory.Timing{})
		r, fork := w.Node(w.relays[0]).Relay, log.Fork("victim", 990).Sign(log.Size()+5)
		h := w.Open(fork.Note)
		_, ticket := r.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{h}, Pollen: r.Pollen()})
		state := func() string {
			got, known := r.Collect(ticket)
			if !known {
				t.Fatal("the relay does not know the ticket")
			}
			return got[0].State
		}
		w.Crowd(w.relays[0], 200)
		w.Within(time.Minute, "the head is held", func() bool { return state() == api.Held })
		w.pollenReaches(time.Minute, log.Grow(10).Size)
		w.allFind(time.Minute, fork, api.Conflicting)
		w.Within(time.Minute, "the relay lists the evidence", func() bool { return w.Proves(w.relays[0], h) })
		time.Sleep(10 * time.Second)
		got, _ := r.Collect(ticket)
		e, err := evidence.Parse(w.Directory().Logs(), got[0].Evidence)
		if got[0].State != api.Conflicting || got[0].Reason != "" || err != nil || e.Heads()[0].Tree() != h.Tree() {
			t.Errorf("the ticket says %+v: %v", got[0], err)
		}
	})
}
