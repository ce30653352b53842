package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/feed"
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
	f.add(pinOf(piece(honest, victim), [2]bool{true, true}))
	if f.isNews(piece(victim, honest), [2]bool{true, false}) {
		t.Error("the same two heads are news once the mirror knows one")
	}
	if !f.isNews(piece(other, honest), [2]bool{true, false}) {
		t.Error("a third head is no news")
	}
}

func TestANewDiskTakesBackEveryPieceInAnyOrder(t *testing.T) {
	honest, a, b, c := signed(5, 1), signed(5, 2), signed(5, 3), signed(5, 4)
	// In this order each brings a new head.
	shown := [][2]head.Head{{a, b}, {b, c}, {honest, a}}
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, knowsBranch := range []bool{false, true} {
			f := newForks()
			for _, i := range order {
				e, off := pieceOf(shown[i][0], shown[i][1]).Evidence, [2]bool{!knowsBranch || shown[i][0].ID() != honest.ID(), true}
				if !f.isNews(e, off) {
					t.Errorf("piece %d is dropped in the order %v, knowing the branch: %v", i, order, knowsBranch)
				}
				f.add(pinOf(e, off))
			}
		}
	}
}

func TestWhoeverHasReadAPeersListHasAsManyPieces(t *testing.T) {
	var all []Piece
	for first := range byte(4) {
		for second := range byte(4) {
			if first != second {
				all = append(all, pieceOf(signed(5, first), signed(5, second)))
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	offer := func(f *forks, pieces []Piece) (kept []Piece) {
		for _, i := range random.Perm(len(pieces)) {
			if off := [2]bool{true, true}; f.takes(pieces[i], off) {
				f.add(pinOf(pieces[i].Evidence, off))
				kept = append(kept, pieces[i])
			}
		}
		return kept
	}
	some := func() []Piece {
		return slices.DeleteFunc(slices.Clone(all), func(Piece) bool { return random.IntN(4) > 0 })
	}
	for round := range 1000 {
		own, peers, keys := newForks(), newForks(), map[feed.Key]bool{}
		offer(&own, some())
		listed := offer(&peers, some())
		for i, p := range listed {
			keys[keyOf(p.Evidence)], listed[i].Among = true, keys
		}
		if offer(&own, listed); len(own.pins) < len(listed) {
			t.Fatalf("round %d: %d pieces, where the peer has %d", round, len(own.pins), len(listed))
		}
	}
}

func TestAPeersOnlyPieceIsNotKeptBothWaysRound(t *testing.T) {
	f, off, turned := newForks(), [2]bool{true, true}, pieceOf(signed(5, 2), signed(5, 1))
	f.add(pinOf(pieceOf(signed(5, 1), signed(5, 2)).Evidence, off))
	if turned.Among = (map[feed.Key]bool{keyOf(turned.Evidence): true}); f.takes(turned, off) {
		t.Error("one fork counts twice")
	}
}

func TestWhoeverHasReadALongListHasAsManyPieces(t *testing.T) {
	peers, own, keys, off := newForks(), newForks(), map[feed.Key]bool{}, [2]bool{true, true}
	// The second brings only a new rival of a known head. That is news while half of the room is free.
	pieces := []Piece{pieceOf(signed(1, 1), signed(1, 2)), pieceOf(signed(1, 3), signed(1, 1))}
	for size := range int64(MaxEvidence / 2) {
		pieces = append(pieces, pieceOf(signed(2+size, 1), signed(2+size, 2)))
	}
	offer := func(f *forks) {
		for _, p := range pieces {
			if f.takes(p, off) {
				f.add(pinOf(p.Evidence, off))
			}
		}
	}
	offer(&peers)
	for i, p := range pieces {
		keys[keyOf(p.Evidence)], pieces[i].Among = true, keys
	}
	slices.Reverse(pieces)
	if offer(&own); len(own.pins) >= len(peers.pins) {
		t.Error("a relay's list takes the room that is kept for new forks")
	}
	for i := range pieces {
		pieces[i].OfAuditor = true
	}
	own = newForks()
	if offer(&own); len(own.pins) < len(peers.pins) {
		t.Errorf("%d pieces, where the auditor has %d", len(own.pins), len(peers.pins))
	}
	t.Run("with a piece of its own", func(t *testing.T) {
		own = newForks()
		own.add(pinOf(pieceOf(signed(MaxEvidence, 1), signed(MaxEvidence, 2)).Evidence, off))
		var symptom error
		if offer(&own); len(own.pins) <= len(peers.pins) {
			symptom = fmt.Errorf("%d pieces beside its own, where the auditor has %d", len(own.pins)-1, len(peers.pins))
		}
		knownbug.Expect(t, "K145", symptom)
	})
}
