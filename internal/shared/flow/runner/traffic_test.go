package runner

import (
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func TestResultsAreGatheredOnlyWhileHeadsShareFrames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var seen traffic
		for _, c := range []struct {
			heads, seconds int
			steady         bool
		}{{1, 10, false}, {500, 1, false}, {2, 10, true}, {1, 20, true}, {1, 20, false}} {
			for range c.seconds {
				seen.noteFrame(c.heads)
				time.Sleep(time.Second)
			}
			if seen.isSteady() != c.steady {
				t.Errorf("after %+v, steady is %v", c, seen.isSteady())
			}
		}
	})
}

func TestOneSendersFloodMakesNoLoneHeadWaitForAWave(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		var waiting, prompt atomic.Int64
		s.judgeBy(func(_ string, job *Job) {
			if !job.prompt {
				waiting.Add(1)
			} else if job.Head.Size() == 3 {
				prompt.Add(1)
			}
			job.Finish(receipt.Finding{})
		})
		for range 10 {
			mustEnd(t, s.handIn("relay-0", false, usual, 200), 10*time.Second)
		}
		if mustEnd(t, s.handIn("relay-1", false, variantOf(3, 0), 1), time.Second); waiting.Load() == 0 || prompt.Load() != 1 {
			t.Errorf("%d of the flood's heads waited for a wave, and the lone one did not %d times", waiting.Load(), prompt.Load())
		}
	})
}
