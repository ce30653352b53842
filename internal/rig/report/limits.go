package report

import (
	"fmt"
	"io"
	"time"

	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/shared/round"
)

const (
	// ackTrips are the round trips of an acknowledgement at best: one to connect, and one to ask.
	ackTrips = 2
	// exposureTrips is twelve ways: three to reach the relay, four to report its crowd and hear of the round,
	// four along the road, and one to the other auditors.
	exposureTrips = 6
)

// Limits is what the least times of a run follow from.
type Limits struct {
	// Round is how long the scenario's first rate takes to bring enough relays a crowd.
	Round time.Duration `json:"round"`
	// RoundTrip is the longest between two drivers, as measured before the run.
	RoundTrip time.Duration `json:"round_trip"`
}

// roundOf waits for the last relay that a round needs. By Zipf's law, it has a share of 1/(need*harmonic).
func roundOf(p *plan.Plan) time.Duration {
	rate, harmonic := p.Scenario.Load.RateAt(0), 0.0
	for rank := range p.Scenario.Network.Relays {
		harmonic += 1 / float64(rank+1)
	}
	if rate == 0 {
		return 0
	}
	need := round.RulesOf(p.DirectoryAt(0)).Need
	return time.Duration(mix.CrowdSize * float64(need) * harmonic / rate * float64(time.Second))
}

func (r *Report) writeLimits(w io.Writer) {
	l, h := r.Limits, r.HandIns
	writeTable(w, "\thalf\t90%\tlast\tlimit", func(row rowWriter) {
		if forks, way := r.exposedForks(), exposureTrips*l.RoundTrip; len(forks) > 0 {
			row("exposure of a fork\t%s\t%v to %v", tail(column(forks, ExposureOf)), short(l.Round/2+way), short(l.Round+way))
		}
		row("acknowledgement\t%v\t%v\t%v\t%v", short(h.P50), short(h.P90), short(h.Max), short(ackTrips*l.RoundTrip))
	})
	fmt.Fprintf(w, "The slowest 1%% of acknowledgements took over %v. %d of %d hand-ins got none.\n", short(h.P99), h.Offered-h.Acknowledged, h.Offered)
	fmt.Fprintf(w, "The limits: half a round of %v, or all of it, and %d round trips of %v; %d round trips.\n", short(l.Round), exposureTrips, short(l.RoundTrip), ackTrips)
}
