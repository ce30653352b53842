package clock

import "time"

const (
	// The clock gains or loses a second in so many. Losing time squeezes a log's heads, and must stay within the budget's slack.
	gainEvery, loseEvery = 20, 100
	// A smaller difference may only be a pause between the readings of the two clocks.
	leastStep = time.Second
)

// slew is a correction that changes steadily from one value to another. Nil is none.
type slew struct{ began, from, to time.Duration }

func (s *slew) at(elapsed time.Duration) time.Duration {
	switch {
	case s == nil:
		return 0
	case s.to > s.from:
		return min(s.from+max(elapsed-s.began, 0)/gainEvery, s.to)
	default:
		return max(s.from-max(elapsed-s.began, 0)/loseEvery, s.to)
	}
}

// towards returns the slew that ends at a correction, which is s if that does.
func (s *slew) towards(correction, elapsed time.Duration) *slew {
	var to time.Duration
	if s != nil {
		to = s.to
	}
	if (correction - to).Abs() < leastStep {
		return s
	}
	return &slew{began: elapsed, from: s.at(elapsed), to: correction}
}
