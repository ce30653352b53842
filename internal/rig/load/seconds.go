package load

import "time"

// lateAfter stands in for a scenario's ack_within, if it has none.
const lateAfter = 2 * time.Second

// A Second sums up the hand-ins that were due in one second of the duration.
type Second struct {
	Offered int64         `json:"offered"`
	Late    int64         `json:"late"`   // acknowledged too late, or never
	Within  [2]int64      `json:"within"` // acknowledged within 1 s, and within 2 s
	Slowest time.Duration `json:"slowest"`
	Lag     time.Duration `json:"lag"` // the driver's own, at worst
}

func (s *Second) add(more Second) {
	*s = Second{s.Offered + more.Offered, s.Late + more.Late, [2]int64{s.Within[0] + more.Within[0], s.Within[1] + more.Within[1]}, max(s.Slowest, more.Slowest), max(s.Lag, more.Lag)}
}

func extend(seconds []Second, length int) []Second {
	return append(seconds, make([]Second, max(0, length-len(seconds)))...)
}

func countInSecond(seconds []Second, due, took, lag time.Duration, late, acknowledged bool) []Second {
	one, index := Second{Offered: 1, Slowest: took, Lag: lag}, int(due/time.Second)
	if late {
		one.Late = 1
	}
	for i := range one.Within {
		if acknowledged && took <= time.Duration(i+1)*time.Second {
			one.Within[i] = 1
		}
	}
	seconds = extend(seconds, index+1)
	seconds[index].add(one)
	return seconds
}

// AddSeconds adds more to sum, second by second, and returns sum.
func AddSeconds(sum, more []Second) []Second {
	sum = extend(sum, len(more))
	for i, s := range more {
		sum[i].add(s)
	}
	return sum
}

// SumSeconds adds seconds up into one.
func SumSeconds(seconds []Second) (sum Second) {
	for _, s := range seconds {
		sum.add(s)
	}
	return sum
}

// Seconds returns what was measured at all relays together. Call it after Run.
func (c *Clients) Seconds() (sum []Second) {
	for _, r := range c.relays {
		sum = AddSeconds(sum, r.meter.seconds)
	}
	return sum
}

func lateAt(seconds []Second) map[int]int64 {
	late := map[int]int64{}
	for i, s := range seconds {
		if s.Late > 0 {
			late[i] = s.Late
		}
	}
	return late
}
