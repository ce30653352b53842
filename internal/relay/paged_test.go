package relay

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func TestAHeadFromAPageGoesUpUnlessItsHoldersAreHeardAgain(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		w.traffic()
		time.Sleep(time.Minute)
		door, d := w.door, w.Directory()
		heldBy := func(count int) func(time.Time) bool {
			return func(since time.Time) bool {
				return door.public.Feed.Present(d, []uint16{0, 1, 2, 3}, -1, since) >= count
			}
		}
		kept, lost := w.open(w.log.Sign(oldSize)), w.open(w.log.Sign(oldSize+1))
		if err := door.custody.Seal(t.Context(), []head.Head{kept, lost}); err != nil {
			t.Fatal(err)
		}
		if w.Crash("relay-3"); !heldBy(4)(time.Time{}) {
			t.Fatal("the loss is known at once, so the test shows nothing")
		}
		door.lodging.paged.take(visitor.Of(address(1)), kept, heldBy(3), door.custody.Room())
		door.lodging.paged.take(visitor.Of(address(1)), lost, heldBy(4), door.custody.Room())
		w.within(5*time.Minute, "the head that lacks a holder has its receipt", func() bool {
			if door.lodging.isSafe(lost) && !door.lodging.hasReceipt(receipt.SubjectOf(lost)) {
				t.Fatal("custody may free it on the word of a dead holder")
			}
			if mixed, receipted := door.fate(receipt.SubjectOf(kept)); mixed || receipted {
				t.Fatal("the other head has gone up")
			}
			return door.lodging.hasReceipt(receipt.SubjectOf(lost))
		})
	})
}
