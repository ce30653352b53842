package run

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
)

const (
	// Each look at a relay's metrics costs it a few milliseconds.
	traceEvery, traceFor = 250 * time.Millisecond, 4 * time.Second
	// No mirror is still fetching the tile of a head this old.
	tracedAge = 10 * time.Minute
)

// startTraces records the steps of each fork that show at this machine's relays and logs.
func (m *machine) startTraces(c *crew) {
	if m.alone() {
		return
	}
	for _, f := range m.Plan.Forks {
		if m.fleet != nil && f.Relay.Machine == m.Machine {
			c.start(func(ctx context.Context) { m.traceRelay(ctx, f) })
		}
		for _, a := range m.askers {
			if a.asked.Origin == f.Log.Origin && f.Age >= tracedAge {
				c.start(func(ctx context.Context) { m.traceLog(ctx, f, a) })
			}
		}
	}
}

// traceRelay notes the relay's first round after a victim's visit, and its repeated offers. Its metrics
// name no head, so at a busy relay a repeat may be another's.
func (m *machine) traceRelay(ctx context.Context, f plan.Fork) {
	if !m.until(ctx, f.At) {
		return
	}
	step := func(what string, at time.Time) {
		m.records[0].Step(record.Step{Fork: f.Name, Node: f.Relay.Name, What: what, At: at})
	}
	visit, hadRound, repeats := m.zero.Add(f.At), false, -1.0
	for time.Since(visit) < traceFor {
		metrics, err := m.fleet.Metrics(ctx, f.Relay)
		if err != nil {
			return
		}
		now, v := time.Now(), metrics.Values
		round := now.Add(-time.Duration(v["mix_seconds_since_crowd"] * float64(time.Second)))
		if !hadRound && round.After(visit) {
			hadRound = true
			step(record.HadRound, round)
		}
		before := repeats
		repeats = v["road_offers_total"] - v["road_first_offers_total"]
		if before >= 0 && repeats > before {
			step(record.Repeated, now)
		}
		clock.Sleep(ctx, traceEvery)
	}
}

// traceLog notes the first request for the tile in which a victim's tree ends.
func (m *machine) traceLog(ctx context.Context, f plan.Fork, a *askers) {
	if !m.until(ctx, f.At) {
		return
	}
	a.await((m.forge(f).victim.Size-1)/tileWidth, func(node string) {
		m.records[0].Step(record.Step{Fork: f.Name, Node: node, What: record.AskedLog, At: time.Now()})
	})
}
