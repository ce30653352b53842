// Package runner drives package flow at one node: it gives it streams, a clock and cores.
//
// One goroutine beats while anything moves, and sends each link at most one frame a beat.
// One goroutine for each core verifies heads. A stream is opened when a head first draws its peer.
package runner

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/flow"
)

// Stage is a step of the road.
type Stage int

// The stages, in a head's order. The first two are at relays. An entry that is a head's home is also its last stage.
const (
	own Stage = iota
	Carrier
	Entry
	Home
	stages
)

const (
	urgent = iota
	ordinary
	roads
)

// Beat is a third of the mix's usual step, so a head passes its two relays within one step.
const Beat = time.Second / beatsPerSecond

// RoundCarriers relays carry a round's heads. Fewer would save frames, and each take longer to verify its part.
const RoundCarriers = 16

// Try says how often a head has been tried before.
type Try struct {
	// Draws counts this offer's draws in vain at this node.
	Draws int
	// Offers counts the head's earlier offers. Other nodes than its own relay know only whether there was one.
	Offers int
}

const (
	beatsPerSecond = 12
	// afterStep lets the mix release a step's heads before the beat.
	afterStep = Beat / 16
	// leastBytes lets any sender have the largest receipt, which is evidence.
	leastBytes = 2 << 20
	// bytesPerHead is about what a usual head and its receipt take.
	bytesPerHead = 2 << 10
)

// Options describes a node's part in the road. Allow, Route and Ended are called with a lock held.
type Options struct {
	// Memory is about the bytes that heads and receipts may take.
	Memory int
	// Cores and Advance are optional. A calm hop lets in Advance heads beyond its senders' pace, or none if that is negative.
	Cores, Advance int

	// Allow says whether a peer may offer heads at a stage. It is asked again when the directory changes.
	Allow func(at Stage, from string) bool
	// Route draws the node for a head's next stage. It may name this node, or none.
	// A relay that is offered a head at Entry passes it on as a carrier does.
	Route func(to Stage, h head.Head, try Try) string
	// Ended, if set, is told of each offer that a next hop or this home has ended.
	Ended func(by string, receipted bool)
	// Conflicts says whether a head goes on by the urgent road. A peer's opinion lasts one hop.
	Conflicts func(head.Head) bool

	// Backlog, at a relay, returns its next head for a road. After a false, call Wake once there is one.
	// It passes over the logs that have no room, so one whose heads stay out long keeps no other's in.
	Backlog func(urgent bool, hasRoom func(head.LogID) bool) (Pending, bool)
	// Waiting, if set, counts the heads that the relay wants turns for.
	Waiting func() int
	// Closed, if set, stops a relay's own offers while it is true. Call Wake when that ends.
	Closed func() bool
	// Almanac, at a relay, lets it end replays.
	Almanac Almanac
	// Arrived, at an auditor, is told of each head that a relay has brought.
	Arrived func(h head.Head, urgent bool)
	// Judge, at an auditor, takes a head that is at its home. Credit follows the time until the
	// job is released, so it does the work that needs a core, and leaves waiting to another goroutine.
	Judge func(*Job)
}

// Runner is the road at one node.
type Runner struct {
	env     host.Env
	options Options
	// stirred asks for a beat, hurried for what need not wait for one, and arrived for a core.
	stirred, hurried, arrived clock.Signal
	sources                   []*source
	opened                    opened
	metrics                   metrics
	lastWave                  time.Time

	mu      sync.Mutex
	ctx     context.Context // Set by Run.
	dialing sync.WaitGroup
	// pagedShares bounds each sender's replays.
	pagedShares map[string]*pagedShare
	lookingUp   sync.WaitGroup
	hops        [roads][stages]*flow.Hop[*Offer]
	// links has the next hops under flow.Up, and the senders under flow.Down.
	links [2]map[string]*link
	// failedAt has the next hops that have sent nothing since their last stream ended.
	failedAt map[string]time.Time
	// active has the links that a beat must look at.
	active  []*link
	traffic traffic
	// judging has the jobs that are owed a signature.
	judging   []*Job
	lastRoad  int
	lastStage [roads]Stage
}

// New takes the road's streams on env's node. Nothing moves before Run.
func New(env host.Env, options Options) *Runner {
	options.Cores = cmp.Or(options.Cores, env.Cores, runtime.GOMAXPROCS(0))
	r := &Runner{
		env: env, options: options, stirred: clock.NewSignal(), hurried: clock.NewSignal(), arrived: clock.NewSignal(),
		links: [2]map[string]*link{{}, {}}, failedAt: map[string]time.Time{}, opened: opened{room: options.Memory / 8},
		pagedShares: map[string]*pagedShare{},
	}
	// Half of a road's memory is for the node's own heads, and half is divided among its peers.
	// Each half serves two: the source and the first hop, or the two stages of a role.
	half, relays, auditors := options.Memory/roads/2, len(env.Directory.Get().Relays()), len(env.Directory.Get().Auditors())
	senders := [stages]int{Carrier: relays, Entry: min(relays, RoundCarriers), Home: max(auditors, 1)}
	advance := max(cmp.Or(options.Advance, measureAdvance(env)), 0)
	for road := range roads {
		// The receipts for all of a source's heads may come in one wave, and stay for a beat.
		r.hops[road][own] = r.newHop(road, own, [roads]int{urgent: half / 2, ordinary: 3 * half}[road], 2*advance, 2*advance)
		for stage := Carrier; stage < stages; stage++ {
			each := advance / [roads]int{urgent: busySenders, ordinary: min(senders[stage], busySenders)}[road]
			most := each
			if senders := min(relays, advancedSenders); stage == Carrier && road == ordinary {
				// A carrier has all relays for senders, and in its round takes a large part of the busiest one's heads.
				each, most = each*senders/relays, each*senders/min(relays, RoundCarriers)
			}
			r.hops[road][stage] = r.newHop(road, stage, half/2/senders[stage], each, most)
		}
		if options.Backlog != nil {
			r.sources = append(r.sources, r.newSource(road, [roads]int{urgent: half / 2, ordinary: half * 3 / 2}[road]))
		}
	}
	r.linkToSelf()
	r.registerMetrics()
	env.Mux.HandleStream(StreamName, r.accept)
	return r
}

func (r *Runner) newHop(road int, stage Stage, bytesEach, advance, mostAdvance int) *flow.Hop[*Offer] {
	bytesEach = max(bytesEach, leastBytes)
	return flow.NewHop(flow.Options[*Offer]{
		Share: bytesEach / bytesPerHead, Bytes: bytesEach, Unsent: max(r.options.Memory/roads/4, leastBytes), Advance: advance, MostAdvance: mostAdvance,
		First:   stage == own,
		Size:    func(o *Offer) int { return len(o.Head) },
		SameLog: func(a, b *Offer) bool { return a.verified.LogID() == b.verified.LogID() },
		Order:   func(a, b *Offer) int { return bytes.Compare(a.Nonce[:], b.Nonce[:]) },
		Fits: func(name string, way flow.Way, bytes int) bool {
			return stage == own && way == flow.Down || r.activate(r.links[way][name]).fits(road, stage, bytes)
		},
		Route: func(o *Offer, draws int) string {
			to := r.draw(stage+1, o, draws)
			if to != "" && to != flow.Nowhere && r.Reaches(to) {
				r.openTo(r.links[flow.Up][to], road, stage)
			}
			return to
		},
	})
}

func (r *Runner) draw(stage Stage, o *Offer, draws int) (to string) {
	try := Try{Draws: draws}
	if o.IsRepeat {
		try.Offers = 1
	}
	if stage != Carrier {
		return r.options.Route(stage, o.verified, try)
	}
	// Each offer of a head should have another carrier than the last.
	const tries = 8
	try.Offers = o.flight.offers - 1
	for range tries {
		if to = r.options.Route(stage, o.verified, try); to != o.flight.lastCarrier {
			break
		}
	}
	o.flight.lastCarrier = to
	return to
}

// Wake says that Backlog has a head.
func (r *Runner) Wake() { r.stirred.Raise() }

// Congested, at a relay, reports whether its heads queue on the ordinary road.
func (r *Runner) Congested() bool { return r.sources[ordinary].congested.Load() }

// Run moves heads until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	r.locked(func() { r.ctx = ctx })
	var running sync.WaitGroup
	for range r.options.Cores {
		running.Go(func() { r.work(ctx) })
	}
	running.Go(func() { r.followDirectory(ctx) })
	for await(ctx, r.stirred) && r.awaitBeat(ctx) {
		r.beat()
	}
	running.Wait()
	r.lookingUp.Wait()
	r.dialing.Wait()
	r.locked(func() {
		for _, links := range r.links {
			for _, l := range links {
				r.close(l, errStopped)
			}
		}
	})
}

// untilBeat keeps to the wall clock: a relay could be known by a beat of its own.
func untilBeat() time.Duration {
	inSecond := time.Duration(clock.Now().Add(-afterStep).Nanosecond())
	if next := inSecond.Truncate(Beat) + Beat; next < beatsPerSecond*Beat {
		return next - inSecond
	}
	return time.Second - inSecond
}

// locked changes the hops, and asks for a beat.
func (r *Runner) locked(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	r.stir()
}

func (r *Runner) stir() {
	if r.stirred.Raise(); !r.traffic.isSteady() {
		r.hurried.Raise()
	}
}

func await(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
