package runner

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestResultsAreGatheredOnlyWhereMostHeadsShareAFrame(t *testing.T) {
	for name, c := range map[string]struct {
		framesInBeat []int
		steady       bool
	}{
		"each head alone":       {[]int{1, 1, 1, 1, 1, 1}, false},
		"one flood among those": {[]int{1, 1, 1, 1, 1, 500}, false},
		"most in company":       {[]int{1, 2, 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var seen traffic
				for range 10 * beatsPerSecond {
					for _, heads := range c.framesInBeat {
						seen.noteFrame(heads)
					}
					time.Sleep(Beat)
					seen.beat()
				}
				if seen.steady != c.steady {
					t.Errorf("steady is %v", seen.steady)
				}
			})
		})
	}
}
