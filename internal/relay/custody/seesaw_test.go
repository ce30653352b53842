package custody

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

func TestAnOwnerThatKeepsLosingPiecesEndsThePass(t *testing.T) {
	simulateLease(t, 3, shortLease, func(w *world) {
		ring := w.ring(first)
		GiveBack.Handle(w.relay(first).env.Mux, func(_ context.Context, _ string, piece Piece) (reply PieceReply, err error) {
			if piece.Offset == 0 {
				reply.Has = min(len(piece.Data), piece.Size-1)
			}
			reply.Signature = ed25519.Sign(hosttest.Key(first), reply.message(piece))
			return reply, nil
		})
		owner, _ := w.Directory().Node(first)
		c := courier{vault: w.relay(ring[0]).vault, owner: owner, ways: []string{ring[1], ring[1]}, pieceSize: leastPiece}
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
		defer cancel()
		p, _ := sealParcel(hosttest.Key(first), 1, 2, sampleContents(1))
		if c.deliver(ctx, p); ctx.Err() != nil || c.furthest <= 0 {
			w.t.Errorf("the pass came to byte %d: %v", c.furthest, ctx.Err())
		}
	})
}
