package backlog

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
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
	var symptom error
	if waited > 5*time.Minute {
		symptom = fmt.Errorf("the last head has waited %v", waited)
	}
	knownbug.Expect(t, "K180", symptom)
}
