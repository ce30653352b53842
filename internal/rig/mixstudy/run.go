package main

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/shared/round"
)

const (
	stepsPerSecond = round.StepsPerTick
	// latency is one way between any two nodes.
	latency = 40 * time.Millisecond
	// headsPerHandIn is how many of a client's heads go up, on average.
	headsPerHandIn = 2.3
)

// setting is one experiment.
type setting struct {
	rate            float64 // hand-ins a second in the whole network
	crowds          string
	road            string
	attack          string
	carriers        int
	tellers         int           // auditors, of 80, that tell the log what they see
	stall           time.Duration // how long the log keeps an auditor waiting over a tag
	feed            time.Duration // from the first auditor to all
	interims, waves bool
	drop            bool // colluders drop every head
	tags            int  // about how many to trace
	forks           int
	// inherited has every other fork come from custody, with no client.
	inherited bool
}

// trace is the life of one head.
type trace struct {
	// A tag comes with any client, so mostly at popular relays. A fork comes equally often at
	// every honest relay.
	isTag    bool
	relay    int
	handedIn time.Duration
	came     time.Time
	offers   int
	// pooled is set if other relays' crowds released it, under local crowds.
	pooled bool
	// arrived is when it first reached an auditor, and step the step of that; 0 until then.
	arrived   time.Duration
	step      int
	sightings []sighting
}

// crowdRule decides when heads leave.
type crowdRule interface {
	handIn(relay int, client netip.Addr, t *trace, at time.Duration)
	// beforeStep is called half a step before the relays step.
	beforeStep()
}

// run is a network of real cores and sources under one setting.
type run struct {
	*world
	setting
	rand  *rand.Rand
	cores []*mix.Core
	roads []*mix.Roads
	heads []*pending
	rule  crowdRule
	step  int

	arrival []time.Duration // of each relay's next client
	// clients counts those whose heads each relay holds, and leaving those that go in this step.
	clients, leaving      []int
	tagChance, forkWeight float64
	traces                []*trace
	open                  int // traces that no auditor has yet
	answers               map[int][]answer
	attacker
}

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func newRun(w *world, s setting, seed uint64) *run {
	n := len(w.names)
	r := &run{
		world: w, setting: s, rand: rand.New(rand.NewPCG(seed, 2)),
		clients: make([]int, n), leaving: make([]int, n), answers: map[int][]answer{}, attacker: newAttacker(n),
	}
	for relay := range n {
		var roadSeed [32]byte
		binary.BigEndian.PutUint64(roadSeed[:], r.rand.Uint64())
		r.cores = append(r.cores, mix.NewCore(epoch))
		r.heads = append(r.heads, newPending())
		r.roads = append(r.roads, mix.NewRoads(w.names, s.carriers, roadSeed))
		r.arrival = append(r.arrival, r.gap(relay))
	}
	if r.rule = newRounds(r); s.crowds == "local" {
		r.rule = newLocal(r)
	}
	return r
}

func (r *run) now() time.Duration { return time.Duration(r.step) * r.rules.Step }

// play warms the network up, traces heads for some dozens of rounds, and goes on until all are
// out, or for an hour.
func (r *run) play() {
	warmUp := int(max(10, 40_000/r.rate) * stepsPerSecond)
	tracing := int(max(30, 300_000/r.rate) * stepsPerSecond)
	handIns := float64(tracing) / stepsPerSecond * r.rate
	for r.step < warmUp+tracing || r.open > 0 && r.step < warmUp+tracing+3600*stepsPerSecond {
		r.step++
		r.tagChance, r.forkWeight = 0, 0
		if r.step > warmUp && r.step <= warmUp+tracing {
			r.tagChance, r.forkWeight = float64(r.tags)/handIns, float64(r.forks)/handIns/float64(len(r.cores))
		}
		r.fillCrowds()
		r.clientsCome(r.reportsLeave())
		r.rule.beforeStep()
		r.clientsCome(r.now())
		r.stepRelays()
	}
}

// reportsLeave is the last moment at which a report reaches the gatherer before this step's round.
func (r *run) reportsLeave() time.Duration { return r.now() - r.rules.Step/2 - 2*latency }

func (r *run) gap(relay int) time.Duration {
	return time.Duration(r.rand.ExpFloat64() / (r.rate * r.share[relay]) * float64(time.Second))
}

// clientsCome makes the hand-ins until a given time. Traced heads ride on the ordinary Poisson
// arrivals, so that tracing adds no traffic.
func (r *run) clientsCome(until time.Duration) {
	for relay := range r.cores {
		for ; !r.colludes[relay] && r.arrival[relay] <= until; r.arrival[relay] += r.gap(relay) {
			var t *trace
			if draw := r.rand.Float64(); draw < r.tagChance+r.forkWeight/r.share[relay] {
				t = &trace{isTag: draw < r.tagChance, relay: relay, handedIn: r.arrival[relay]}
				r.traces = append(r.traces, t)
				r.open++
			}
			if r.inherited && t != nil && !t.isTag && len(r.traces)%2 == 0 {
				r.visit(relay, netip.Addr{}, t, t.handedIn)
				t = nil
			}
			r.clients[relay]++
			r.rule.handIn(relay, address(r.rand.Uint32()), t, r.arrival[relay])
		}
	}
}

func address(n uint32) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(make([]byte, 0, 4), n)))
}

// released notes that a relay lets its clients' heads go.
func (r *run) released(relay int) { r.leaving[relay], r.clients[relay] = r.clients[relay], 0 }

// visit has a relay count a client, whose traced head, if any, then waits for a crowd.
func (r *run) visit(relay int, client netip.Addr, t *trace, at time.Duration) {
	if came, _ := r.cores[relay].Visit(client, epoch.Add(at)); t != nil {
		t.came, r.heads[relay].waiting = came, append(r.heads[relay].waiting, t)
	}
}

func (r *run) stepRelays() {
	for relay, core := range r.cores {
		if r.colludes[relay] {
			continue
		}
		cutoff, alone := core.Step(r.rules, epoch.Add(r.now()))
		if alone {
			r.released(relay)
			r.mark(relay, func() int { return r.step })
		}
		r.heads[relay].release(cutoff, int(float64(r.leaving[relay])*headsPerHandIn))
	}
	for beat := range beatsPerStep {
		r.beat(r.step*beatsPerStep + beat)
	}
	r.compareNotes()
	clear(r.leaving)
}
