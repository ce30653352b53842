package runner

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
)

func TestAResultThatFillsAFrameHoldsUpNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		s.takeOver("auditor-1").Mux.HandleStream(StreamName, func(stream *peer.Stream) (peer.Receive, error) {
			stream.Send(peer.Encode(Frame{Ordinary: Parts{Entry: Part{Limit: 1}}}))
			return func([]byte) error {
				huge := flow.Result{Receipt: make([]byte, peer.MaxMessage-itemBytes)}
				stream.Send(peer.Encode(Frame{Ordinary: Parts{Entry: Part{Limit: 1, Results: []flow.Result{huge}}}}))
				return nil
			}, nil
		})
		missing := s.handIn("relay-0", false, usual, 40)
		time.Sleep(time.Minute)
		s.Crash("auditor-1")
		s.start("auditor-1")
		mustEnd(t, missing, 3*time.Minute)
		time.Sleep(time.Minute)
		polls := s.polls.Load()
		if time.Sleep(time.Second); s.polls.Load() != polls {
			t.Error("a hop still has something to send")
		}
	})
}
