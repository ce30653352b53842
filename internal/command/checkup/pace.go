package checkup

import (
	"fmt"
	"slices"
	"time"
)

const (
	// A relay gets so many hand-ins, one after the other, or as many as fit the time.
	timedHandIns, timeForHandIns = 40, 10 * time.Second
	// A healthy relay adds some milliseconds to the round trip, which takes under 0.4 s from anywhere.
	notablySlow, tooSlow = 150 * time.Millisecond, 500 * time.Millisecond
)

// pace is how a series of hand-ins went.
type pace struct {
	times  []time.Duration
	failed int
}

// measure returns an error only if no hand-in worked.
func measure(handIn func() error) (p pace, err error) {
	for began := time.Now(); len(p.times) < timedHandIns && time.Since(began) < timeForHandIns; {
		sent := time.Now()
		if failure := handIn(); failure != nil {
			err = failure
			p.failed++
		}
		p.times = append(p.times, time.Since(sent))
	}
	if p.failed < len(p.times) {
		return p, nil
	}
	return pace{}, err
}

func (p pace) judge() (Grade, string) {
	times := slices.Sorted(slices.Values(p.times))
	median, slowest := times[len(times)/2], times[len(times)-1]
	text := fmt.Sprintf("of %d hand-ins, %d were not taken; the median answer took %v, and the slowest %v",
		len(times), p.failed, median.Round(100*time.Microsecond), slowest.Round(100*time.Microsecond))
	switch {
	case median > tooSlow || p.failed > 1:
		return Fail, text + ". The relay is short of cores, or waits for its disk or its neighbours: see its dashboard"
	case median > notablySlow || p.failed > 0:
		return Note, text
	}
	return OK, text
}
