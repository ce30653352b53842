package head_test

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

func TestProofsOfAllSmallSizes(t *testing.T) {
	for n := range int64(len(history)) {
		for m := range n + 1 {
			from, to, proof := history.Tree(m), history.Tree(n), history.Proof(m, n)
			if err := head.CheckConsistency(from, to, proof); err != nil {
				t.Fatalf("%d to %d: %v", m, n, err)
			}
			leftOut := m < n && bits.OnesCount64(uint64(m)) == 1
			if root, ok := head.ImpliedRoot(m, to, proof); ok == leftOut || (ok && root != from.Hash) {
				t.Fatalf("%d to %d: implied root %v, %v", m, n, root, ok)
			}
			damaged := []head.Proof{append(slices.Clone(proof), head.Hash{})}
			for i := range proof {
				changed := slices.Clone(proof)
				changed[i][0]++
				damaged = append(damaged, changed, proof[:i])
			}
			for _, bad := range damaged {
				if _, ok := head.ImpliedRoot(m, to, bad); ok || head.CheckConsistency(from, to, bad) == nil {
					t.Fatalf("%d to %d: a damaged proof passed", m, n)
				}
			}
			if from.Hash[0]++; head.CheckConsistency(from, to, proof) == nil {
				t.Fatalf("%d to %d: a wrong root passed", m, n)
			}
		}
	}
}

func TestExtremeSizesEnd(t *testing.T) {
	sizes := []int64{math.MinInt64, -1, 0, 3, head.MaxTreeSize - 1, head.MaxTreeSize, head.MaxTreeSize + 1, math.MaxInt64}
	proof := make(head.Proof, 63)
	for _, m := range sizes {
		for _, n := range sizes {
			_, ok := head.ImpliedRoot(m, head.Tree{N: n}, proof)
			if ok || head.CheckConsistency(head.Tree{N: m}, head.Tree{N: n}, proof) == nil {
				t.Errorf("%d to %d passed", m, n)
			}
		}
	}
}

func TestProofsAreJudgedAsTlogDoes(t *testing.T) {
	for n := int64(2); n < 24; n++ {
		for m := int64(1); m < n; m++ {
			proof := history.Proof(m, n)
			// The same hashes, claimed for other sizes.
			for claim := range int64(32 * 32) {
				from, to := head.Tree{N: claim/32 + 1, Hash: history.Tree(m).Hash}, head.Tree{N: claim%32 + 1, Hash: history.Tree(n).Hash}
				if got, want := head.CheckConsistency(from, to, proof), tlog.CheckTree(proof, to.N, to.Hash, from.N, from.Hash); (got == nil) != (want == nil) {
					t.Fatalf("%d to %d, claimed as %d to %d: got %v, want %v", m, n, from.N, to.N, got, want)
				}
			}
		}
	}
}

func TestConsistencyVectors(t *testing.T) {
	type vector struct {
		Name         string
		Size1, Size2 uint64
		Root1, Root2 []byte
		Proof        [][]byte
		WantErr      bool
	}
	for _, v := range headtest.RealList[vector](t, "consistency-vectors.json") {
		var hashes head.Proof
		for _, b := range append([][]byte{v.Root1, v.Root2}, v.Proof...) {
			if len(b) == len(head.Hash{}) {
				hashes = append(hashes, head.Hash(b))
			}
		}
		// A hash of another length cannot even be expressed, which refuses it.
		refused := len(hashes) != 2+len(v.Proof) || nil != head.CheckConsistency(
			head.Tree{N: int64(v.Size1), Hash: hashes[0]}, head.Tree{N: int64(v.Size2), Hash: hashes[1]}, hashes[2:])
		if refused != v.WantErr {
			t.Errorf("%s: refused = %v", v.Name, refused)
		}
	}
}
