package load

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// A history is every head that one log ever signed. They are signed again on demand.
type history struct {
	*plan.Log
	sim    *simlog.Log
	until  time.Time // clients fetch no head after this
	afresh bool
	// signed saves signatures, and limits nothing: a head that is not here is made anew.
	signed [1 << 17]atomic.Pointer[signedHead]
}

type signedHead struct {
	serial int64
	note   []byte
}

func (c *Clients) newHistory(l *plan.Log) *history {
	until := c.config.Plan.Scenario.Duration.Duration
	for _, f := range c.config.Plan.Forks {
		if f.Log == l && (f.Shape == scenario.Rewritten || f.Shape == scenario.Dark) {
			until = f.At
		}
	}
	return &history{Log: l, sim: c.config.Logs[l], until: c.config.Zero.Add(until), afresh: slices.Contains(c.config.Plan.Scenario.Network.Afresh, l.Name)}
}

// draw returns the head of a client that comes now: whichever the log served when it last looked.
func (h *history) draw(random *rand.Rand, now time.Time) []byte {
	var at time.Time
	for range 8 { // a young log had no clients before its first entry
		if at = now.Add(-scenario.AgeAt(scenario.Youngest, random.Float64())); h.sim.SizeAt(at) > 0 {
			break
		}
	}
	if at.After(h.until) {
		at = h.until
	}
	if h.afresh {
		return h.sim.SignAt(h.sim.SizeAt(at), at).Note
	}
	serial := h.serialAt(at)
	slot := &h.signed[uint64(serial)%uint64(len(h.signed))]
	if known := slot.Load(); known != nil && known.serial == serial {
		return known.note
	}
	note := h.sim.HeadAt(at).Note
	if h.serialAt(now)-serial < int64(len(h.signed)) { // An older one is rare, and would push out one that is not.
		slot.Store(&signedHead{serial, note})
	}
	return note
}

// serialAt numbers the head that the log served at a time.
func (h *history) serialAt(at time.Time) int64 {
	since, interval := at.Sub(h.sim.Config().Epoch), h.SignEvery.Duration
	serial := int64(since / interval)
	if since%interval < 0 {
		serial--
	}
	return serial
}

// inUse stops clients well before a log leaves the directory, so that what they handed in gets out.
func (h *history) inUse(at time.Duration) bool {
	const timeToGetOut = 20 * time.Second
	return h.Joins+membershipMargin <= at && at < h.Leaves-timeToGetOut
}

// BadHeads returns a head that must be refused for each reason.
func BadHeads(sim *simlog.Log) [][]byte {
	at := sim.Config().Epoch
	genuine := sim.HeadAt(at)
	impostor := sim.Config()
	impostor.Seed++
	return [][]byte{
		bytes.Replace(genuine.Note, []byte(genuine.Root.String()), []byte(simlog.Hash{1}.String()), 1),
		simlog.New(impostor).SignRoot(genuine.Size, simlog.Hash{2}, at).Note,
		bytes.Replace(genuine.Note, []byte("\n"), []byte("\n-"), 1),
	}
}
