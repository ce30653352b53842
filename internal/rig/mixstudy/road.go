package main

import (
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// judging is how long auditors take over a head if the log is prompt.
	judging = 300 * time.Millisecond
	// wayBack is three hops, each of which lingers a little.
	wayBack = 3*latency + 30*time.Millisecond
)

// draw returns the relays on one road of a head. The carrier is the head's own relay if it has none.
//
//   - grid is the product's.
//   - ring is the first design's: one of 16 carriers, which draws two exits for each step. A
//     head that is offered again, or was released by a pooled crowd, has no carrier.
//   - fixed is the ring without its second hop.
//   - blind is the grid with each head sealed to its exit, which is then never its carrier.
func (r *run) draw(relay int, direct bool, not int) (carrier, exit int) {
	if r.onRing() {
		if carrier = relay; !direct {
			carrier = r.after(relay, 1+r.rand.IntN(min(ringCarriers, len(r.names)-1)))
		}
		if r.road == "fixed" {
			return carrier, carrier
		}
		draws := rand.NewPCG(uint64(r.step), uint64(2*carrier+r.rand.IntN(2)))
		return carrier, int(draws.Uint64() % uint64(len(r.names)))
	}
	name := ""
	if not >= 0 {
		name = r.names[not]
	}
	carrier = r.number[r.roads[relay].Carrier(name)]
	exit = r.number[r.roads[carrier].Exit()]
	for r.road == "blind" && carrier == exit && !r.roads[relay].OneRow() {
		carrier = r.number[r.roads[exit].Exit()]
	}
	return carrier, exit
}

func (s setting) onRing() bool { return s.road == "ring" || s.road == "fixed" }

// fly takes a flight along its roads, and brings its answers back in time.
func (r *run) fly(relay int, f *mix.Flight) {
	t, core, roads := r.traces[f.Head.Size()-1], r.cores[relay], f.Roads
	if t.offers++; r.twice {
		roads = 2
	}
	toAuditor, wait := time.Duration(mix.ExitAt*float64(r.rules.Step))+latency, judging
	if t.isTag {
		wait += r.stall
	}
	first := -1
	for range roads {
		carrier, exit := r.draw(relay, t.pooled || t.offers > 1, first)
		if first = carrier; !r.pass(t, carrier, exit) {
			continue
		}
		if t.arrived == 0 {
			t.arrived, t.step = r.now()+toAuditor, r.step
			r.open--
		}
		if r.notices && wait > hop.NoticeAfter {
			r.later(toAuditor+hop.NoticeAfter+wayBack, func(now time.Time) { core.Noticed(f, now, func() bool { return true }) })
		}
		r.later(toAuditor+wait+wayBack, func(now time.Time) { core.Receipted(f, receipt.Receipt{}, now) })
	}
}

// pass shows a head to those on its road who collude, and reports whether it reaches an auditor.
func (r *run) pass(t *trace, carrier, exit int) bool {
	if r.colludes[carrier] {
		if r.road != "blind" || r.colludes[exit] && !r.drop {
			r.see(t, sighting{where: atCarrier, from: t.relay})
		}
		if r.drop {
			return false
		}
	}
	if r.colludes[exit] {
		if r.see(t, sighting{where: atExit, from: carrier, exit: exit}); r.drop {
			return false
		}
	} else if r.tells(exit) {
		r.see(t, sighting{where: atAuditor, from: exit, exit: exit, sealedSeen: r.road == "blind" && r.colludes[carrier]})
	}
	return true
}
