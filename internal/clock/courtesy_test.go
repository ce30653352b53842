package clock

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
)

func TestTheCoreIsOfferedAlwaysUnlessOtherProgramsTakeIt(t *testing.T) {
	for _, c := range []struct {
		lost        time.Duration
		least, most int
	}{{ownTurn, 1000, 1000}, {3 * time.Millisecond, 20, 25}, {time.Hour, 1, 1}} {
		bubble.Test(t, func(t *testing.T) {
			var polite courtesy
			offers := 0
			for range 1000 {
				polite.offer(func() { offers++; time.Sleep(c.lost) })
				time.Sleep(time.Millisecond)
			}
			if offers < c.least || offers > c.most {
				t.Errorf("with %v lost each time: %d offers in 1000 slices", c.lost, offers)
			}
			time.Sleep(maxRest)
			before := offers
			if polite.offer(func() { offers++ }); offers == before {
				t.Errorf("with %v lost each time: the rest never ends", c.lost)
			}
		})
	}
}
