package heartbeat

import (
	"context"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// Load says roughly how many clients a relay has. Its neighbours keep up with it, since it needs their copies.
type Load uint8

// The loads.
const (
	Quiet Load = iota
	Active
	Busy
)

const (
	// In hand-ins a second. Below idleRate the meter stops until the next.
	idleRate, activeRate, busyRate = 0.25, 1.5, 50
	// loadLife is how long a neighbour's load is believed.
	loadLife = 5 * time.Second
)

type loadMeter struct {
	handIns atomic.Int64
	stirred clock.Signal
	rate    float64
	own     atomic.Uint32
	// told has when a neighbour last named each load.
	told [Busy + 1]atomic.Pointer[time.Time]
	rise atomic.Pointer[rise]
}

// A rise is a context that ends when the highest load next goes up.
type rise struct {
	ctx context.Context
	end context.CancelFunc
}

func newRise() *rise {
	ctx, end := context.WithCancel(context.Background())
	return &rise{ctx, end}
}

// AfterRise calls f once, when HighestLoad next goes up, unless it is stopped first.
func (h *Heartbeat) AfterRise(f func()) (stop func() bool) {
	return context.AfterFunc(h.load.rise.Load().ctx, f)
}

func (m *loadMeter) noteRise() { m.rise.Swap(newRise()).end() }

// NoteHandIn counts a client's visit, whatever heads it brought.
func (h *Heartbeat) NoteHandIn() {
	if h.load.handIns.Add(1) == 1 {
		h.load.stirred.Raise()
	}
}

// Load is this relay's own.
func (h *Heartbeat) Load() Load { return Load(h.load.own.Load()) }

// HighestLoad is the highest among this relay and those that have lately asked it, which need its copies.
func (h *Heartbeat) HighestLoad() Load { return h.load.highest() }

func (m *loadMeter) highest() Load {
	own := Load(m.own.Load())
	for load := Busy; load > own; load-- {
		if at := m.told[load].Load(); at != nil && time.Since(*at) < loadLife {
			return load
		}
	}
	return own
}

func (m *loadMeter) noteNeighbour(load Load) {
	if load == Quiet {
		return
	}
	before := m.highest()
	m.told[min(load, Busy)].Store(new(time.Now()))
	if min(load, Busy) > before {
		m.noteRise()
	}
}

// awaitBeat measures the load up to the next beat, and reports whether ctx is still alive. A relay without clients sleeps.
func (m *loadMeter) awaitBeat(ctx context.Context) bool {
	for m.rate < idleRate && m.handIns.Load() == 0 && ctx.Err() == nil {
		m.stirred.Wait(ctx, time.Hour)
	}
	alive := clock.Sleep(ctx, clock.UntilPhase(Period, Lag))
	m.rate = (m.rate + float64(m.handIns.Swap(0))/Period.Seconds()) / 2
	load := Quiet
	if m.rate >= busyRate {
		load = Busy
	} else if m.rate >= activeRate {
		load = Active
	}
	before := m.highest()
	m.own.Store(uint32(load))
	if load > before {
		m.noteRise()
	}
	return alive
}
