package evidence_test

import (
	"fmt"
	"math"
	"math/bits"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

// endless is a history of equal leaves, by the recursion of RFC 6962. Item i is the root of 2^i of them.
type endless [64]head.Hash

func newEndless(leaf string) (e endless) {
	e[0] = tlog.RecordHash([]byte(leaf))
	for i := 1; i < len(e); i++ {
		e[i] = tlog.NodeHash(e[i-1], e[i-1])
	}
	return e
}

func (e *endless) root(n uint64) head.Hash {
	height := bits.Len64(n) - 1
	if n == 1<<height {
		return e[height]
	}
	return tlog.NodeHash(e[height], e.root(n-1<<height))
}

func (e *endless) proof(m, n uint64, known bool) head.Proof {
	switch {
	case m == n && known:
		return nil
	case m == n:
		return head.Proof{e.root(n)}
	}
	k := uint64(1) << (bits.Len64(n-1) - 1)
	if m <= k {
		return append(e.proof(m, k, known), e.root(n-k))
	}
	return append(e.proof(m-k, n-k, false), e.root(k))
}

func TestTreesOfEverySizeProveForksAndAccuseNoHonestLog(t *testing.T) {
	signer := headtest.NewSigner("huge.example")
	logs, honest, other := headtest.Logs(signer), newEndless("honest"), newEndless("other")
	sign := func(e *endless, size uint64) head.Head {
		note := signer.SignText(fmt.Sprintf("huge.example\n%d\n%s\n", size, e.root(size)))
		if _, err := logs.Open(note); (err == nil) != (size <= head.MaxTreeSize) {
			t.Fatalf("size %d, outside evidence: %v", size, err)
		}
		return must.Get(logs.WithOutsized().Open(note))
	}
	sizes := []uint64{1, 1000, 1<<62 - 1, 1 << 62, 1<<62 + 1, 1<<63 - 1, 1 << 63, 1<<63 + 5, math.MaxUint64 - 1, math.MaxUint64}
	for i, m := range sizes {
		for _, n := range sizes[i:] {
			larger, link := sign(&honest, n), evidence.Link{Proof: honest.proof(m, n, true), Root: honest.root(m)}
			if verdict, _ := evidence.Judge(larger, sign(&honest, m), link); verdict != evidence.Consistent {
				t.Errorf("honest %d and %d: %s", m, n, verdict)
			}
			if verdict, _ := evidence.Judge(larger, sign(&honest, m), evidence.Link{Root: larger.Root()}); m < n && verdict != evidence.Unproven {
				t.Errorf("honest %d and %d with no proof: %s", m, n, verdict)
			}
			roots := [2]head.Hash{honest.root(m), larger.Root()}
			if _, err := evidence.New([2]head.Head{sign(&honest, m), larger}, larger.Size(), roots, [2]head.Proof{}); err == nil {
				t.Errorf("honest %d and %d pass for one size", m, n)
			}
			verdict, e := evidence.Judge(larger, sign(&other, m), link)
			if verdict != evidence.Fork {
				t.Fatalf("forked %d and %d: %s", m, n, verdict)
			}
			if e, err := evidence.Parse(logs, must.Get(e.MarshalJSON())); err != nil || e.FullSize() != m || e.Heads()[1].FullSize() != n {
				t.Errorf("forked %d and %d came back at size %d: %v", m, n, e.FullSize(), err)
			}
		}
	}
}
