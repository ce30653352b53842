package ledger

import (
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
)

func TestRivalsOfOneSizeAreOnePieceInEitherOrder(t *testing.T) {
	piece := func(first, second byte) evidence.Evidence {
		e, err := evidence.New([2]head.Head{signed(5, first), signed(5, second)}, 5, [2]head.Hash{{first}, {second}}, [2]head.Proof{})
		if err != nil {
			t.Fatal(err)
		}
		return e
	}
	const honest, victim, other = 1, 2, 3
	f := newForks()
	f.pin(piece(honest, victim), [2]bool{true, true})
	if f.isNews(piece(victim, honest), [2]bool{true, false}) {
		t.Error("the same two heads are news once the mirror knows one")
	}
	if !f.isNews(piece(other, honest), [2]bool{true, false}) {
		t.Error("a third head is no news")
	}
}
