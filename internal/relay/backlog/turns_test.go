package backlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/kv"
)

// In the order of their arrival, the busy log's heads would all be out in three minutes.
func TestLaterHeadsOfOtherLogsKeepNoBusyLogsHeadForFiveMinutes(t *testing.T) {
	const perSecond, backlog = 10, 1800
	signers := []*headtest.Signer{busy}
	for i := range perSecond - 1 {
		signers = append(signers, headtest.NewSigner(fmt.Sprint("example.com/", i)))
	}
	b, all, left := Open(kv.NewMemory(), prefix, 64<<20, 64<<20), headtest.Logs(signers...), backlog
	for i := range backlog {
		add(b, busy, uint64(i), int64(i+1))
	}
	var waited time.Duration
	for size := int64(1); left > 0; size, waited = size+1, waited+time.Second {
		for _, other := range signers[1:] {
			add(b, other, uint64(backlog+size), size)
		}
		b.Release(now, now.Add(waited))
		for range perSecond {
			turn, ok := b.Next(false, anyLog, all)
			if !ok || waited > 10*time.Minute {
				t.Fatalf("after %v, %d heads are left, and one has its turn: %v", waited, left, ok)
			}
			if b.End(turn); turn.Head.Origin() == "example.com/busy" {
				left--
			}
		}
	}
	if waited > 5*time.Minute {
		t.Errorf("the last head has waited %v", waited)
	}
}

func TestConsistentHeadsHaveATenthOfTheTurnsUntilTheyAreOverdue(t *testing.T) {
	const each, consistent, unknown = 200, 1, 2
	for _, memory := range []int{0, 1 << 20} {
		b := Open(kv.NewMemory(), prefix, 1<<20, memory)
		for client := range uint64(each) {
			b.Add(client, []Entry{{Head: busy.Head(head.Tree{N: consistent}), Consistent: true}}, now)
		}
		for client := range uint64(each) {
			add(b, busy, each+client, unknown)
		}
		consistentAmong := func(turns int) int {
			return len(slices.DeleteFunc(take(b, false, turns), func(size int64) bool { return size == unknown }))
		}
		if got := consistentAmong(100); got != 10 {
			t.Errorf("consistent heads had %d of 100 turns", got)
		}
		b.Release(now, now.Add(patience))
		overdue := 0
		for range 90 {
			turn, _ := b.Next(false, anyLog, logs)
			if turn.Head.Size() == consistent {
				overdue++
			}
			b.End(turn)
		}
		if overdue != 63 || consistentAmong(2*each) != each-10-overdue {
			t.Errorf("once overdue they had %d of 90 turns, or some never had one", overdue)
		}
	}
}
