package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatBeganApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, phase = 2 * time.Second, 250 * time.Millisecond
		AwaitBeat(t.Context(), period)
		for _, late := range []time.Duration{0, 1, phase, period - 1} {
			beat := time.Now()
			time.Sleep(late)
			if AwaitBeat(t.Context(), period); time.Since(beat) != period {
				t.Errorf("a chore that began %v after a beat woke %v after it", late, time.Since(beat))
			}
			if got := UntilPhase(period, phase); got != phase {
				t.Errorf("the phase comes %v after the beat", got)
			}
		}
	})
}
