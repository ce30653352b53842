package clock

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
)

func TestPacerSleepsOnlyAfterAWholeSlice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var pacer Pacer
		for i, step := range []struct{ work, want time.Duration }{
			{time.Hour, 0}, {workSlice / 2, 0}, {workSlice / 2, breather}, {workSlice / 2, 0},
		} {
			time.Sleep(step.work)
			start := time.Now()
			if pacer.Pace(); time.Since(start) != step.want {
				t.Errorf("step %d slept %v, want %v", i, time.Since(start), step.want)
			}
		}
	})
}
