package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerSleepsOnlyAfterAWholeSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
