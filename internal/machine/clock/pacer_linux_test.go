package clock

import (
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

// pauseAfter is how long Pace sleeps after so much work.
func pauseAfter(pacer *Pacer, work time.Duration) time.Duration {
	time.Sleep(work)
	start := time.Now()
	pacer.Pace()
	return time.Since(start)
}

func TestPacerWastesNoTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var pacer Pacer
		for range 3 * len(bells) {
			if slept := pauseAfter(&pacer, maxSlice); slept != 0 {
				t.Fatalf("slept %v", slept)
			}
		}
	})
}

func TestWithoutABellPacerSleepsAfterEachSlice(t *testing.T) {
	for i := range bells {
		bells[i].inUse.Lock()
		defer bells[i].inUse.Unlock()
	}
	bubble.Test(t, func(t *testing.T) {
		var pacer Pacer
		for i, step := range []struct{ work, want time.Duration }{
			{time.Hour, 0}, {minSlice / 2, 0}, {minSlice / 2, breather}, {minSlice, 0}, {breather/4 - minSlice, breather},
		} {
			if slept := pauseAfter(&pacer, step.work); slept != step.want {
				t.Errorf("step %d slept %v, want %v", i, slept, step.want)
			}
		}
	})
}

func TestEveryRingIsHeard(t *testing.T) {
	var ringers sync.WaitGroup
	for range len(bells) / 2 {
		ringers.Go(func() {
			for range 2000 {
				awaitPoll()
			}
		})
	}
	ringers.Wait()
}
