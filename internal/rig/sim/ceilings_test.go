package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
)

// wantUnder bounds the work of all nodes for a hand-in, their idle work included. Counts, unlike times, survive a busy host.
func (s *surge) wantUnder(name string, perSecond float64, most counts) {
	const warmUp, counted = 2 * time.Second, 3 * time.Second
	s.clients.Offer(perSecond, warmUp)
	from := s.sample()
	s.clients.Offer(perSecond, counted)
	p := span{from, s.sample()}
	time.Sleep(sim.Timely)
	s.report(name, p)
	tally, bill := s.tally(p), p.bill(s.all...)
	if tally.Timely < tally.Offered {
		s.t.Errorf("%s: not all hand-ins were acknowledged in time: %+v", name, tally)
	}
	if got := countsOf(bill, tally.Offered); got.frames > most.frames || got.syncs > most.syncs || got.checks > most.checks {
		s.t.Errorf("%s: a hand-in takes %.2f frames, syncs and checks, want %v at most", name, got, most)
	}
}

// One network serves for both, since its start takes longer than either.
func TestAHandInAt480NodesStaysUnderItsCeilings(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		s := newSurge(t, surgeNetwork{relayCount: 400, auditorCount: 80, mature: true})
		s.clients.Offer(300, 8*time.Second) // The heads that were signed during the start become public.
		s.wantUnder("mature", 11_000, counts{frames: 2.1, syncs: 0.15, checks: 0.13})
		s.pastTheAlmanac.Store(true)
		s.wantUnder("cold", 1100, counts{frames: 60, syncs: 7.7, checks: 39})
	})
}
