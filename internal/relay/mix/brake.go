package mix

import (
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/hop"
)

const (
	// roadTime is the longest that a receipt should take. It leaves a slow log its time, and is
	// well short of hop.Patience, after which the work done for a head is wasted.
	roadTime = 4 * time.Second
	// Flights with a long line behind them may take up to spareTime more, and half of that if the
	// line is halfLine times their number. Relays with short lines brake first, so a crowded road is
	// shared among clients, and not among relays.
	spareTime, halfLine = time.Second, 4
	// narrowest is the least room that a log is left with. With less, a log that stalls could hold back
	// its heads at ordinary relays, and tell those apart by the delay.
	narrowest = 32
	// A road that gives no answer at all may be too thin for so many large heads. It is left with narrowBytes of them.
	narrowBytes = 64 << 10
	// fade is the weight that an outcome keeps from one step to the next.
	fade = 7.0 / 8
)

// brakes keep each log's flights to as many as the road answers within roadTime. More would only
// be dropped on the way, in no order, so they wait at their relay in theirs.
type brakes map[head.LogID]*brake

type brake struct {
	// limit is zero while the brake is off, and pressed is when it was last set.
	limit   float64
	pressed time.Time
	// Only a majority of late flights presses the brake, and liars spoil fewer. slow are those
	// of them that got a receipt.
	timely, late, slow float64
	// noticed counts notices. When a log begins to stall, no receipt comes for a while, and
	// the few flights that liars drop must not pass for a majority.
	noticed float64
	// fits sums the limits that would have suited the misfits, which are this step's late flights.
	fits, misfits float64
	// largest is the size of the largest misfit.
	largest int
}

// narrowestFor is the least room on a silent road, for heads of a size.
func narrowestFor(size int) int { return min(max(narrowBytes/max(size, 1), 2), narrowest) }

// floor is narrowest for a log that only stalls, since its heads get notices.
func (k *brake) floor() float64 {
	if k.late > 2*(k.timely+k.slow+k.noticed) {
		return float64(narrowestFor(k.largest))
	}
	return narrowest
}

func (k *brake) mostAreLate() bool { return k.slow > k.timely || k.late > max(k.timely, k.noticed/2) }

func (b brakes) of(log head.LogID) *brake {
	if b[log] == nil {
		b[log] = new(brake)
	}
	return b[log]
}

func (b brakes) isOn(log head.LogID) bool { return b[log] != nil && b[log].limit > 0 }

func (b brakes) allows(log head.LogID, open int) bool {
	return !b.isOn(log) || float64(open) < b[log].limit
}

// observe notes how long a flight took that left as one of so many open ones, and how many seats
// wait behind it. One that got no receipt took hop.Patience.
func (b brakes) observe(h head.Head, among, waiting int, took time.Duration) {
	allowed := roadTime + spareTime*time.Duration(waiting)/time.Duration(waiting+halfLine*among)
	switch k := b.of(h.LogID()); {
	case took <= allowed:
		if k.timely++; k.limit > 0 {
			k.limit += min(float64(allowed-took)/float64(allowed-minPatience), 1)
		}
	case among > narrowest, took >= hop.Patience && among > narrowestFor(len(h.Bytes())):
		k.largest = max(k.largest, len(h.Bytes()))
		if k.late, k.misfits = k.late+1, k.misfits+1; took < hop.Patience {
			k.slow++
		}
		k.fits += float64(among) * max(float64(roadTime)/float64(took), 0.5)
	}
}

// step presses the brakes that are needed, and lifts those that have long held nothing back.
func (b brakes) step(open map[head.LogID]int, line *backlog, now time.Time) {
	for log, k := range b {
		switch {
		case k.misfits > 0 && k.mostAreLate():
			if fit := max(k.fits/k.misfits, k.floor()); k.limit == 0 || fit < k.limit {
				k.limit = fit
			}
			k.pressed = now
		case now.Sub(k.pressed) > hop.Patience && float64(open[log]+line.seats(log)) < k.limit/4:
			k.limit = 0
		}
		k.timely, k.late, k.slow, k.noticed = k.timely*fade, k.late*fade, k.slow*fade, k.noticed*fade
		k.fits, k.misfits, k.largest = 0, 0, 0
	}
}
