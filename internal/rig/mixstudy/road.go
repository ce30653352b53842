package main

import (
	"math"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

const (
	// judging is how long auditors take over a head if the log is prompt.
	judging = 300 * time.Millisecond
	// toAuditor allows a carrier two beats for its part of a round.
	toAuditor = 2*runner.Beat + latency
	// thereAndBack is the way to the home and back. An auditor keeps a frame half a beat on average, and each relay until the next.
	thereAndBack = toAuditor + 2*latency + runner.Beat/2 + runner.Beat
	// interimAfter is when a home says that it has a head which it has not judged yet.
	interimAfter = 2 * runner.Beat
	beatsPerStep = int(time.Second/runner.Beat) / stepsPerSecond
)

// pending is a relay's heads. Those that are not traced are nil. They matter since their receipts pay for repeats.
type pending struct {
	waiting, backlog []*trace
	source           *flow.Source[*trace]
	offered          uint64
}

func newPending() *pending {
	p := &pending{source: flow.NewSource[*trace](runner.SourceOptions(false))}
	p.source.Replied(flow.Replies{Limit: math.MaxUint64}, nil) // The road is calm.
	return p
}

func (p *pending) release(cutoff time.Time, untraced int) {
	for len(p.waiting) > 0 && !p.waiting[0].came.After(cutoff) {
		p.backlog, p.waiting = append(p.backlog, p.waiting[0]), p.waiting[1:]
	}
	p.backlog = append(p.backlog, make([]*trace, untraced)...)
}

func (p *pending) next() (t *trace, ok bool) {
	if ok = len(p.backlog) > 0; ok {
		t, p.backlog = p.backlog[0], p.backlog[1:]
	}
	return t, ok
}

// answer is a result on its way to a relay.
type answer struct {
	relay int
	flow.Result
}

func anyRelay(string) bool { return true }

// draw returns the relays on one road of a head, after so many earlier offers.
//
//   - round is the product's. Its carrier is also its exit.
//   - ring is the first design's: one of 16 carriers, which draws two exits for each step. A
//     head that is offered again, or was released by a pooled crowd, has its own relay for a carrier.
//   - fixed is the ring without its second hop.
func (r *run) draw(relay, offers int, pooled bool) (carrier, exit int) {
	if !r.onRing() {
		lot := r.cores[relay].Lot(epoch.Add(r.now()))
		carrier = r.number[r.roads[relay].Carrier(lot, runner.Try{Offers: offers}, anyRelay)]
		return carrier, carrier
	}
	if carrier = relay; offers == 0 && !pooled {
		carrier = r.after(relay, 1+r.rand.IntN(min(ringCarriers, len(r.names)-1)))
	}
	if r.road == "fixed" {
		return carrier, carrier
	}
	draws := rand.NewPCG(uint64(r.step), uint64(2*carrier+r.rand.IntN(2)))
	return carrier, int(draws.Uint64() % uint64(len(r.names)))
}

func (s setting) onRing() bool { return s.road == "ring" || s.road == "fixed" }

func (r *run) beat(beat int) {
	for _, a := range r.answers[beat] {
		r.heads[a.relay].source.Replied(flow.Replies{Results: []flow.Result{a.Result}}, func(*trace, []byte) bool { return true })
	}
	delete(r.answers, beat)
	for relay, p := range r.heads {
		for _, t := range p.source.Beat(p.next) {
			r.fly(beat, relay, p.offered, t)
			p.offered++
		}
	}
}

// inWave is the beat at which a result is back on a busy road. Each of two hops keeps it until its next beat.
func inWave(beat int, wait time.Duration) int {
	const hopsBack, lateAfter = 2, 5 * runner.Beat
	waveAfter := func(wait time.Duration) int {
		ready := beat + 1 + int((toAuditor+latency+wait)/runner.Beat)
		return ready/beatsPerStep*beatsPerStep + beatsPerStep - 1
	}
	if first := waveAfter(interimAfter); waveAfter(wait) <= first {
		return first + hopsBack
	}
	return waveAfter(wait+lateAfter) + hopsBack
}

// fly takes an offer along its road, and brings its answers back in time.
func (r *run) fly(beat, relay int, offer uint64, t *trace) {
	reply := func(wait time.Duration, interim bool) {
		due := beat + 1 + int((thereAndBack+wait)/runner.Beat)
		if r.waves {
			due = inWave(beat, wait)
		}
		r.answers[due] = append(r.answers[due], answer{relay, flow.Result{Offer: offer, Receipt: []byte{}, Interim: interim}})
	}
	if t == nil {
		if carrier, exit := r.draw(relay, 0, false); !r.drop || !r.colludes[carrier] && !r.colludes[exit] {
			if reply(judging, false); r.waves && r.interims {
				reply(interimAfter, true)
			}
		}
		return
	}
	t.offers++
	if carrier, exit := r.draw(relay, t.offers-1, t.pooled); !r.pass(t, carrier, exit) {
		return
	}
	if t.arrived == 0 {
		t.arrived, t.step = time.Duration(beat)*runner.Beat+toAuditor, r.step
		r.open--
	}
	wait := judging
	if t.isTag {
		wait += r.stall
	}
	if reply(wait, false); r.interims && wait > interimAfter {
		reply(interimAfter, true)
	}
}

// pass shows a head to those on its road who collude, and reports whether it reaches an auditor.
func (r *run) pass(t *trace, carrier, exit int) bool {
	if r.colludes[carrier] {
		if r.see(t, sighting{where: atCarrier, from: t.relay}); r.drop {
			return false
		}
	}
	if r.colludes[exit] {
		if r.see(t, sighting{where: atExit, from: carrier, exit: exit}); r.drop {
			return false
		}
	} else if r.tells(exit) {
		r.see(t, sighting{where: atAuditor, from: exit, exit: exit})
	}
	return true
}
