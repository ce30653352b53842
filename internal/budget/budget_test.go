package budget_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/kv"
)

var signer = headtest.NewSigner("example.com/log")

// steadyLog adds one entry and signs one head every interval, from start on.
type steadyLog struct {
	start    time.Time
	interval time.Duration
}

func (l steadyLog) size() int64 { return int64(time.Since(l.start) / l.interval) }

func (l steadyLog) signedAt(size int64) time.Time {
	return l.start.Add(time.Duration(size) * l.interval)
}

// seen is the record of a node that finds each head two seconds late.
func (l steadyLog) seen(_ *head.Log, size int64) (after, before time.Time) {
	if size < l.size() {
		before = l.signedAt(size + 1).Add(2 * time.Second)
	}
	return l.signedAt(size - 1).Add(2 * time.Second), before
}

func TestOnlyALogPastItsBudgetIsReported(t *testing.T) {
	for interval, over := range map[time.Duration]bool{30 * time.Second: false, 28 * time.Second: true} {
		for _, late := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				log := steadyLog{time.Now().Add(17 * time.Minute), interval}
				b, reported := budget.New(kv.NewMemory(), log.seen), false
				count := func(size int64) {
					h := signer.Head(head.Tree{N: size}, fmt.Sprint("Timestamp: ", log.signedAt(size).UnixNano()))
					b.Count(h, time.Now())
					reported = reported || b.State(h.Log()).Over
				}
				const heads = 500
				for size := range int64(heads) {
					if time.Sleep(time.Until(log.signedAt(size + 1))); !late {
						count(size + 1)
					}
				}
				if late {
					for _, size := range rand.New(rand.NewPCG(1, 0)).Perm(heads) {
						count(int64(size + 1))
					}
				}
				if reported != over {
					t.Errorf("a head every %v, all at the end: %v, reported: %v", interval, late, reported)
				}
			})
		}
	}
}

func TestAReportOutlivesARestartAndEndsAfterAnHour(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk, log := kv.NewMemory(), steadyLog{time.Now().Add(-time.Hour), time.Minute}
		b, tag := budget.New(disk, log.seen), signer.Head(head.Tree{N: log.size()})
		for i := range 121 {
			b.Count(signer.Head(tag.Tree(), fmt.Sprint("Tag: ", i)), time.Now())
		}
		b = budget.New(disk, log.seen)
		if state := b.State(tag.Log()); !state.Over || len(state.Report.Heads) != 121 {
			t.Errorf("after a restart: over %v, with %d heads", state.Over, len(state.Report.Heads))
		}
		if time.Sleep(time.Hour); b.State(tag.Log()).Over {
			t.Error("the report still stands")
		}
	})
}

func TestARoomIsBoundedAndLosesNoAdmittedHead(t *testing.T) {
	var room budget.Room
	admitted := map[head.ID]bool{}
	for i := range 3 * budget.MaxWaitingTrees {
		if h := signer.Head(head.Tree{N: int64(i + 1)}); room.Admit(h) {
			admitted[h.ID()] = true
		} else if i < budget.MaxWaitingTrees {
			t.Fatalf("head %d was turned away below the bound", i)
		}
	}
	if len(admitted) > 2*budget.MaxWaitingTrees {
		t.Errorf("%d heads got in", len(admitted))
	}
	room.Review(func(w budget.Waiting) bool {
		delete(admitted, w.Head.ID())
		return true
	})
	room.Review(func(budget.Waiting) bool {
		t.Fatal("a head stayed after it was let go")
		return false
	})
	if len(admitted) > 0 {
		t.Errorf("%d heads were lost", len(admitted))
	}
}

func TestASpentThrottleAnswersAlikeForPendingAndUnseenHeads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var blind budget.Blind
		size := int64(1)
		for blind.Take(signer.Head(head.Tree{N: size}), true) {
			size++
		}
		if size != 257 || blind.Take(signer.Head(head.Tree{N: 1}), true) {
			t.Errorf("the throttle took %d heads, or takes a pending one again", size-1)
		}
		if time.Sleep(15 * time.Second); !blind.Take(signer.Head(head.Tree{N: size}), true) {
			t.Error("the throttle does not refill")
		}
	})
}
