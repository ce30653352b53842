package runner

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

// allButFork is an almanac whose filter passes every head.
type allButFork struct{ found atomic.Int64 }

func (*allButFork) MayHave([]byte) bool { return true }

func (a *allButFork) Has(checkpoints [][]byte) (found []bool) {
	for _, checkpoint := range checkpoints {
		has := !bytes.Equal(checkpoint, fork.Bytes())
		if has {
			a.found.Add(1)
		}
		found = append(found, has)
	}
	return found
}

func TestARelayBeyondItsShareOfPagedHeadsGetsEveryReceiptAndItsForkDoesNotWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, pages := simulation{newWorld(4, 2), hosttest.New(t, 4, 2, log.Config())}, &allButFork{}
		s.almanac, s.advance = pages, mostAdvance
		for _, node := range s.Directory().Spec().Nodes {
			s.start(node.Name)
		}
		paged := s.handIn("relay-0", false, usual, 4*pagedRate)
		for began := time.Now(); pages.found.Load() == 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("the relay has stayed within its share")
			}
		}
		mustEnd(t, s.handIn("relay-0", true, fork, 1), time.Second)
		mustEnd(t, paged, time.Minute)
	})
}
