package custody

import (
	"context"
	"crypto/ed25519"
	"testing"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

func TestAWayPassesOnNoSwollenAnswer(t *testing.T) {
	simulateLease(t, 3, shortLease, func(w *world) {
		ring, liar, long := w.ring(first), w.relay(first).env.Mux, make([]byte, 1<<20)
		for _, lie := range []DetourReply{{Signature: long}, {Free: make([]Name, 1000)}} {
			Detour.Handle(liar, func(context.Context, string, DetourRequest) (DetourReply, error) { return lie, nil })
			if _, err := Detour.Call(w.t.Context(), w.Endpoint(ring[0]), ring[1], DetourRequest{Owner: first, Held: make([]Name, 1)}); err == nil {
				w.t.Errorf("a detour brings back %d names and a signature of %d bytes", len(lie.Free), len(lie.Signature))
			}
		}
		piece := Piece{Owner: first, Custodian: ring[0]}
		piece.Signature = ed25519.Sign(hosttest.Key(ring[0]), piece.message())
		for _, size := range []int{ed25519.SignatureSize, len(long)} {
			GiveBack.Handle(liar, func(context.Context, string, Piece) (PieceReply, error) {
				return PieceReply{Signature: long[:size]}, nil
			})
			if _, err := GiveBack.Call(w.t.Context(), w.Endpoint(ring[0]), ring[1], piece); (err == nil) == (size == len(long)) {
				w.t.Errorf("an answer with a signature of %d bytes: %v", size, err)
			}
		}
	})
}
