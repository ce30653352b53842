package runner

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/flow"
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

func TestAnExitEndsNoHeadThatACarrierHasLetIn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, pages := simulation{newWorld(4, 2), hosttest.New(t, 4, 2, log.Config())}, &allButFork{}
		s.almanac = pages
		s.start("relay-0")
		for _, c := range []struct {
			at       Stage
			setAside bool
		}{{Exit, false}, {Carrier, true}} {
			hop := flow.NewHop(flow.Options[*Offer]{
				Share: pagedRate, Advance: pagedRate, Bytes: 1 << 30, Size: func(*Offer) int { return 1 }, Fits: func(string, flow.Way, int) bool { return true },
			})
			hop.OpenFrom("relay-1")
			hop.Reply()
			must.Do(hop.Offered("relay-1", slices.Repeat([]*Offer{{Head: usual.Bytes()}}, pagedRate)))
			var jobs []*flow.Job[*Offer]
			for job := hop.Take(); job != nil; job = hop.Take() {
				jobs = append(jobs, job)
			}
			got := slices.ContainsFunc(jobs, func(job *flow.Job[*Offer]) bool {
				return s.runners["relay-0"].setAside(t.Context(), suspect{job, ordinary, c.at})
			})
			if got != c.setAside {
				t.Errorf("at stage %d, a head of a burst is set aside: %v", c.at, got)
			}
		}
	})
}
