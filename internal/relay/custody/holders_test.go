package custody

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAKeyHolderThatAloneCannotReachAnOwnerGivesNoShare(t *testing.T) {
	simulateNear(t, 60, 11, func(w *world) {
		asker, holder := w.ring(first)[0], w.ring(first)[9]
		w.acknowledged(first, 60, bulky) // A large parcel stays, and so does its key.
		w.Net.Partition(func(from, to string) bool { return from == first && to == holder || from == holder && to == first })
		for range 2 * shortLease / time.Second {
			time.Sleep(time.Second)
			for _, kept := range itemsOn(w.Disk(holder), first) {
				if len(w.askAll(asker, kept.keyName)) > 0 {
					w.t.Fatal("a living owner's share is given out")
				}
			}
		}
	})
}

func TestNothingIsAcknowledgedUnderAKeyWithTooFewShares(t *testing.T) {
	simulateLease(t, 7, shortLease, func(w *world) {
		for _, name := range w.ring(first)[w.sizes().Shares-1:] {
			r := w.relay(name)
			Store.Handle(r.env.Mux, func(ctx context.Context, from string, request StoreRequest) (StoreReply, error) {
				if must.Get(parseParcel(request.Parcel)).isBare() {
					return StoreReply{}, errNoRoom
				}
				return r.vault.serveStore(ctx, from, request)
			})
		}
		time.Sleep(shortLease)
		if err := w.relay(first).Seal(w.t.Context(), w.newHeads(1)); !errors.Is(err, ErrTooFewCopies) {
			w.t.Errorf("got %v, want too few copies", err)
		}
	})
}
