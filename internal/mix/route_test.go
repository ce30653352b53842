package mix

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

func TestPublishersAreDrawnFromTheWholeNetwork(t *testing.T) {
	const heads = 300
	r := newRing(t, 60, 16, 4)
	count := make([]int, len(r.cores))
	for size := range int64(heads) {
		h := r.handIn(0, 0, size+1)
		r.visit(0, 1, CrowdSize)
		r.wantOut(t, 2, h)
		for _, publisher := range r.published[h.ID()] {
			count[publisher]++
		}
	}
	near := 0
	for _, n := range count[:17] {
		near += n
	}
	// By chance 17 in 60 would be the relay or a carrier: 85, give or take 8.
	if near > 120 || slices.Max(count) > 15 {
		t.Errorf("publishers give the relay away: %v", count)
	}
}

func TestAHeadIsOfferedUntilDoneAndThenForgotten(t *testing.T) {
	r := newRing(t, 7, 6, 2)
	r.quota = 15
	h := r.handIn(0, 0, 1)
	r.visit(0, 1, CrowdSize)
	r.wantOut(t, 60, h)
	r.ticks(60)
	if p := &r.cores[0].pool; len(p.entries) != 0 || p.bytes != 0 {
		t.Errorf("the pool still has %d heads of %d bytes", len(p.entries), p.bytes)
	}
}

func TestPublishedHeadsLeaveThePoolAheadOfABacklog(t *testing.T) {
	const heads, steps = 20 * offersPerStep, minPatienceSteps + 10
	r := newRing(t, 3, 2, 1)
	for size := range int64(heads) {
		r.handIn(0, 0, size+1)
	}
	r.visit(0, 1, CrowdSize)
	for range steps {
		r.step()
	}
	if freed := heads - len(r.cores[0].pool.entries); freed < 8*offersPerStep {
		t.Errorf("%d heads are public, and only %d have left the pool", len(r.published), freed)
	}
}

func TestWaitingHeadsThatGotOutElsewhereAreForgotten(t *testing.T) {
	r := newRing(t, 3, 2, 1)
	var kept []head.Head
	for size := range int64(3 * sweepPerStep) {
		if h := r.handIn(0, 0, size+1); size%100 == 0 {
			kept = append(kept, h)
		} else {
			r.published[h.ID()] = []int{1}
		}
	}
	r.ticks(1)
	if got := len(r.cores[0].pool.entries); got != len(kept) {
		t.Fatalf("the pool has %d heads, want %d", got, len(kept))
	}
	r.visit(0, 1, CrowdSize)
	r.wantOut(t, 3, kept...)
}

func TestAFullPoolRefusesPendingAndUnseenHeadsAlike(t *testing.T) {
	r := newRing(t, 3, 2, 1)
	core, long := r.cores[0], strings.Repeat("x", 7000)
	// As if other heads of this log were there.
	core.pool.bytes = maxPoolBytes - 100_000
	core.pool.logBytes[r.log.head(1).LogID()] = core.pool.bytes
	taken := int64(0)
	for core.HandIn(address(0), []head.Head{r.log.head(taken+1, long)}, 0) {
		if taken++; taken > 15 {
			t.Fatal("the pool passed its bound")
		}
	}
	pending := r.log.head(1, long)
	if core.HandIn(address(0), []head.Head{pending}, 0) {
		t.Error("a full pool showed that it holds a head")
	}
	if !core.HandIn(address(0), nil, 1) {
		t.Error("a full pool refused settled heads")
	}
	if core.pool.fullFor(headtest.NewSigner("example.com/other").Head(head.Tree{N: 1})) {
		t.Error("one log filled the pool for another")
	}
	for client := range CrowdSize {
		core.HandIn(address(client), []head.Head{pending}, 0)
	}
	r.wantOut(t, 6, pending)
	if !core.HandIn(address(0), []head.Head{r.log.head(99)}, 0) {
		t.Error("the pool stayed full after its crowd")
	}
}

func TestSettledHandInsDoNotAllocate(t *testing.T) {
	core, n := newRing(t, 3, 2, 1).cores[0], 0
	if allocs := testing.AllocsPerRun(40, func() { n++; core.HandIn(address(n), nil, 4) }); allocs != 0 {
		t.Errorf("%v allocations a hand-in", allocs)
	}
}

func TestForgeriesGoNowhereAndNameTheirSender(t *testing.T) {
	r := newRing(t, 3, 2, 1)
	forged := bytes.Replace(r.log.head(1).Bytes(), []byte("\n1\n"), []byte("\n2\n"), 1)
	unknown := bytes.ReplaceAll(r.log.head(1).Bytes(), []byte("mix.example"), []byte("new.example"))
	_ = r.cores[0].Receive("relay-1", true, Part{Heads: [][]byte{forged, forged}})
	_ = r.cores[0].Receive("relay-2", false, Part{Heads: [][]byte{unknown}})
	out := r.cores[0].Step()
	if len(out.Messages) > 0 || len(r.left) > 0 || !slices.Equal(out.Forgers, []string{"relay-1"}) {
		t.Errorf("got %+v and %d published", out, len(r.left))
	}
}

func TestOnlyRelaysWithinBudgetGetHeadsPublished(t *testing.T) {
	r := newRing(t, 3, 2, 1)
	part := Part{Heads: [][]byte{r.log.head(1).Bytes()}}
	if err := r.cores[0].Receive("auditor-0", false, part); !errors.Is(err, errNotRelay) {
		t.Errorf("got %v from an auditor", err)
	}
	r.cores[0].hooks.Accept = func(string, head.Head) bool { return false }
	_ = r.cores[0].Receive("relay-1", false, part)
	_ = r.cores[0].Receive("relay-1", true, part)
	r.wantHeld(t, r.log.head(1))
}

func TestReplayDelaysNoOtherSender(t *testing.T) {
	r := newRing(t, 40, 16, 4)
	core, checks := r.cores[0], 0
	view := r.views[0]
	view.Open = func(raw []byte) (head.Head, error) { checks++; return r.log.logs.Open(raw) }
	core.SetView(view)
	var flood Part
	for size := range int64(1000) {
		flood.Heads = append(flood.Heads, r.log.head(100+size).Bytes())
	}
	for round := range int64(10) {
		for i, sender := range r.names[1:21] {
			if err := core.Receive(sender, false, Part{Heads: flood.Heads[30*i:]}); !errors.Is(err, errOverShare) {
				t.Fatalf("a flood got %v", err)
			}
		}
		honest := r.log.head(round + 1)
		_ = core.Receive("relay-30", false, Part{Heads: [][]byte{honest.Bytes()}})
		checks = 0
		core.Step()
		if !r.out(honest) || checks > deliveriesPerStep {
			t.Fatalf("round %d: honest head out: %t, after %d signature checks", round, r.out(honest), checks)
		}
	}
}

func TestBatchesAndPartsAreSortedWithoutRepeats(t *testing.T) {
	r := newRing(t, 2, 1, 1)
	out := outbox{view: r.views[0], rand: r.cores[0].rand}
	for _, size := range []int64{5, 3, 9, 3, 1, 5} {
		out.publish(r.log.head(size))
		out.deal(r.log.head(size))
	}
	var ids [][]byte
	for _, h := range out.batch().Heads() {
		id := h.ID()
		ids = append(ids, id[:])
	}
	for _, list := range [][][]byte{ids, out.messages()[0].Part.Heads} {
		if len(list) != 4 || !slices.IsSortedFunc(list, bytes.Compare) {
			t.Errorf("got %q", list)
		}
	}
}
