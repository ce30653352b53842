package main

import (
	"math"
	"net/netip"
	"time"

	"keelstone.example/treepollen/internal/shared/round"
)

// rounds is the product's rule, with its own cores and tally.
type rounds struct {
	*run
	tally   *round.Tally
	reports []round.Report
}

func newRounds(r *run) *rounds {
	return &rounds{r, round.NewTally(epoch), make([]round.Report, len(r.cores))}
}

func (r *rounds) handIn(relay int, client netip.Addr, t *trace, at time.Duration) {
	r.visit(relay, client, t, at)
}

func (r *rounds) beforeStep() {
	sent := epoch.Add(r.reportsLeave())
	arrived := sent.Add(2 * latency)
	for relay, core := range r.cores {
		if r.reports[relay] = core.Report(sent); r.colludes[relay] && r.active() {
			r.reports[relay] = round.Report{Round: r.reports[relay].Round, Crowd: true, Spread: true, Until: math.MaxInt64}
		}
		r.tally.Add(r.names[relay], r.reports[relay], arrived)
	}
	closed := r.tally.Close(r.rules, arrived)
	for relay, core := range r.cores {
		if core.Hear(r.tally.News(arrived), r.reports[relay], sent, arrived.Add(2*latency)); closed {
			r.released(relay)
			r.mark(relay, func() int { return r.step })
		}
	}
}
