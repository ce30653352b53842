package checkup

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A relay gets so many hand-ins, one after the other, or as many as fit the time.
	timedHandIns, timeForHandIns = 40, 10 * time.Second
	// Each has a new connection, since a busy relay's clients wait to be accepted. With TLS that takes three round trips.
	roundTrips = 3
	// A healthy relay adds some milliseconds to those.
	notablySlow, tooSlow = 150 * time.Millisecond, 500 * time.Millisecond

	advice = ". The relay is short of cores, or waits for its disk or for other nodes: see its dashboard"
)

// pace is how a series of hand-ins went.
type pace struct {
	times  []time.Duration
	failed int
	// roundTrip is the least time that a connection took to open.
	roundTrip time.Duration
}

// measure returns an error only if no hand-in worked.
func measure(ctx context.Context, handIn func(context.Context) error) (p pace, err error) {
	var dialled, least atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectStart: func(_, _ string) { dialled.Store(time.Now().UnixNano()) },
		ConnectDone: func(_, _ string, err error) {
			if took := time.Now().UnixNano() - dialled.Load(); err == nil && (least.Load() == 0 || took < least.Load()) {
				least.Store(took)
			}
		},
	})
	for began := time.Now(); len(p.times) < timedHandIns && time.Since(began) < timeForHandIns; {
		sent := time.Now()
		if failure := handIn(ctx); failure != nil {
			err = failure
			p.failed++
		}
		p.times = append(p.times, time.Since(sent))
	}
	p.roundTrip = time.Duration(least.Load())
	if p.failed < len(p.times) {
		return p, nil
	}
	return pace{}, err
}

func (p pace) judge() (Grade, string) {
	times := slices.Sorted(slices.Values(p.times))
	median, slowest := times[len(times)/2], times[len(times)-1]
	text := fmt.Sprintf("of %d hand-ins of public heads, %d were not taken; the median answer took %v, and the slowest %v",
		len(times), p.failed, median.Round(100*time.Microsecond), slowest.Round(100*time.Microsecond))
	switch added := median - roundTrips*p.roundTrip; {
	case added > tooSlow || p.failed > 1:
		return Fail, text + advice
	case added > notablySlow || p.failed > 0:
		return Note, text
	}
	return OK, text
}
