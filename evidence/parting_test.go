package evidence_test

import (
	"math/bits"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestPartingIsTheSmallestSubtreeThatBothProofsShow(t *testing.T) {
	public := headsOf(history)
	for shared := range int64(largest) {
		fork := history.Fork(shared, largest, "fork")
		hidden := headsOf(fork)
		eachTriple(func(a, b, m int64) {
			if m <= shared {
				return
			}
			e := must.Get(evidence.New([2]head.Head{hidden[a], public[b]}, m,
				[2]head.Hash{hidden[m].Root(), public[m].Root()}, [2]head.Proof{fork.Proof(m, a), history.Proof(m, b)}))
			width := m
			if m < min(a, b) {
				width = 1 << (bits.Len64(uint64(m^shared)) - 1)
			}
			if first, last := e.Parting(); int64(first) != shared/width*width || int64(last-first) != width-1 {
				t.Fatalf("sizes %d and %d at %d, sharing %d: got %d to %d", a, b, m, shared, first, last)
			}
		})
	}
}
