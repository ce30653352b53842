package main

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/mix"
)

const stepsPerSecond = mix.StepsPerTick

// kind says how a traced head comes in.
type kind int

const (
	tag       kind = iota // with any client, so mostly at popular relays
	fork                  // with a client, equally often at every honest relay
	inherited             // with no client, equally often at every honest relay
)

// sighting is a head arriving at a colluder.
type sighting struct {
	from  int
	dealt bool
	step  int
}

// trace is the life of one head.
type trace struct {
	kind       kind
	relay      int
	handedIn   float64 // in steps
	published  int     // the step; 0 until then
	known      int     // the step at which relays see it on the feeds
	publishers []int
	sightings  []sighting
}

// setting is one experiment.
type setting struct {
	rate float64 // hand-ins a second in the whole network
	// feed is the seconds that network, disk and feeds take after publication. A
	// relay learns of a publication after between a third of that and all of it.
	feed  float64
	road  road
	hold  bool
	cold  bool // the network is idle until tracing starts, and tracing is short
	watch bool // colluders follow the protocol and only watch; otherwise they drop all
	lie   bool // colluders report a crowd in every step
	tags  int  // about how many to trace
	forks int  // likewise, and as many inherited heads
}

// run is a network of real cores under one setting. A message takes one step.
type run struct {
	*world
	setting
	stock    *stock
	rand     *rand.Rand
	cores    []*mix.Core
	step     int
	arrival  []float64 // each relay's next client, in steps
	traces   []*trace
	open     int     // traces not yet published
	crowds   [][]int // for each relay, the steps at which a colluder heard of its crowds
	inFlight []flight
}

type flight struct {
	from, to int
	dealt    bool
	part     mix.Part
}

func newRun(w *world, s setting, heads *stock, seed uint64) *run {
	r := &run{world: w, setting: s, stock: heads, rand: rand.New(rand.NewPCG(seed, 2))}
	r.crowds = make([][]int, len(w.views))
	known := func(h head.Head) bool {
		t := r.traces[h.Size()-1]
		return t.published > 0 && r.step >= t.known
	}
	for relay, view := range w.views {
		if !s.hold {
			view.MaxRound = 0
		}
		var coreSeed [32]byte
		binary.BigEndian.PutUint64(coreSeed[:], r.rand.Uint64())
		r.cores = append(r.cores, mix.NewCore(view, mix.Hooks{
			Public: known, Done: known,
			Accept: func(string, head.Head) bool { return true },
			Publish: func(batch mix.Batch) {
				for _, h := range batch.Heads() {
					r.publish(relay, r.traces[h.Size()-1])
				}
			},
		}, coreSeed))
		r.arrival = append(r.arrival, r.gap(relay))
	}
	return r
}

// play warms the network up, traces heads for a while, and goes on until all
// are out, or for an hour.
func (r *run) play() {
	warmUp := int(max(20, 100_000/r.rate) * stepsPerSecond)
	tracing := int(max(100, 1_000_000/r.rate) * stepsPerSecond)
	if r.cold {
		warmUp, tracing = 120*stepsPerSecond, tracing/10
		for relay := range r.arrival {
			r.arrival[relay] += float64(warmUp)
		}
	}
	handIns := float64(tracing) / stepsPerSecond * r.rate
	for r.step < warmUp+tracing || r.open > 0 && r.step < warmUp+tracing+3600*stepsPerSecond {
		r.step++
		if r.step > warmUp && r.step <= warmUp+tracing {
			r.clientsCome(float64(r.tags)/handIns, float64(r.forks)/handIns/float64(len(r.cores)))
		} else {
			r.clientsCome(0, 0)
		}
		r.stepRelays()
	}
}

func (r *run) gap(relay int) float64 {
	return r.rand.ExpFloat64() / (r.rate * r.share[relay]) * stepsPerSecond
}

func (r *run) silent(relay int) bool { return r.colludes[relay] && !r.watch }

// clientsCome makes this step's hand-ins. Traced heads ride on the ordinary
// Poisson arrivals, so that tracing adds no traffic.
func (r *run) clientsCome(tagChance, forkWeight float64) {
	for relay, core := range r.cores {
		forkChance := forkWeight / r.share[relay]
		for ; !r.silent(relay) && r.arrival[relay] < float64(r.step); r.arrival[relay] += r.gap(relay) {
			var fresh []head.Head
			switch draw := r.rand.Float64(); {
			case r.colludes[relay]:
			case draw < tagChance:
				fresh = r.trace(tag, relay)
			case draw < tagChance+forkChance:
				fresh = r.trace(fork, relay)
			case draw < tagChance+2*forkChance:
				core.Add(r.trace(inherited, relay))
			}
			var address [4]byte
			binary.BigEndian.PutUint32(address[:], r.rand.Uint32())
			core.HandIn(netip.AddrFrom4(address), fresh, 3)
		}
	}
}

func (r *run) trace(k kind, relay int) []head.Head {
	n := len(r.traces)
	if n == len(r.stock.heads) {
		return nil
	}
	r.traces = append(r.traces, &trace{kind: k, relay: relay, handedIn: r.arrival[relay]})
	r.open++
	return r.stock.heads[n : n+1]
}

func (r *run) stepRelays() {
	for relay, core := range r.cores {
		if !r.silent(relay) {
			r.road.send(r, relay, core.Step().Messages)
		}
		if r.lie && r.colludes[relay] {
			r.reportFalseCrowd(relay)
		}
	}
	for _, f := range r.inFlight {
		if r.colludes[f.to] && !r.colludes[f.from] {
			r.record(f)
		}
		if !r.silent(f.to) {
			// A refusal is a loss like any other, and shows in the exposure times.
			_ = r.cores[f.to].Receive(r.names[f.from], f.dealt, f.part)
		}
	}
	r.inFlight = r.inFlight[:0]
}

func (r *run) reportFalseCrowd(liar int) {
	view := r.views[liar]
	for _, name := range view.Others[:view.Carriers] {
		r.inFlight = append(r.inFlight, flight{from: liar, to: r.number[name], dealt: true, part: mix.Part{Crowd: true}})
	}
}

func (r *run) record(f flight) {
	if heard := r.crowds[f.from]; f.part.Crowd && (len(heard) == 0 || heard[len(heard)-1] != r.step) {
		r.crowds[f.from] = append(heard, r.step)
	}
	for _, raw := range f.part.Heads {
		t := r.traceOf(raw)
		t.sightings = append(t.sightings, sighting{from: f.from, dealt: f.dealt, step: r.step})
	}
}

func (r *run) traceOf(raw []byte) *trace { return r.traces[r.stock.number[string(raw)]] }

func (r *run) publish(relay int, t *trace) {
	if t.published == 0 {
		t.published = r.step
		t.known = r.step + int(r.feed*stepsPerSecond*(1+2*r.rand.Float64())/3+0.5)
		r.open--
	}
	t.publishers = append(t.publishers, relay)
}
