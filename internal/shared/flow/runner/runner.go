// Package runner drives package flow at one node: it gives it streams, a clock and cores.
// No node uses it yet; journal/road-flow-control.md says what is left.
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
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
)

// Stage is a step of the road.
type Stage int

// The stages, in a head's order. The first three are at relays.
const (
	own Stage = iota
	Carrier
	Exit
	Entry
	Home
	stages
)

const (
	urgent = iota
	ordinary
	roads
)

const (
	defaultBeat = 100 * time.Millisecond
	// leastBytes lets any sender have the largest receipt, which is evidence.
	leastBytes = 2 << 20
	// bytesPerHead is about what a usual head and its receipt take.
	bytesPerHead = 2 << 10
)

// Options describes a node's part in the road. Allow and Route are called with a lock held.
type Options struct {
	Streams peer.Streamer
	// Memory is about the bytes that heads and receipts may take.
	Memory int
	// Cores and Beat are optional.
	Cores int
	Beat  time.Duration

	// Allow says whether a peer may offer heads at a stage. It is asked again when the directory changes.
	Allow func(at Stage, from string) bool
	// Route draws the node for a head's next stage, after so many draws in vain. It may name this node.
	Route func(to Stage, h head.Head, draws int) string
	// Conflicts says whether a head goes on by the urgent road. A peer's opinion lasts one hop.
	Conflicts func(head.Head) bool

	// Backlog, at a relay, returns its next head for a road. After a false, call Wake once there is one.
	Backlog func(urgent bool) (Pending, bool)
	// Judge, at an auditor, takes a head that is at its home. Credit follows the time that it
	// takes, so it does the work that needs a core, and leaves waiting to another goroutine.
	Judge func(*Job)
}

// Runner is the road at one node.
type Runner struct {
	env     host.Env
	options Options
	// stirred asks for a beat, and arrived for a core.
	stirred, arrived clock.Signal
	sources          []*source

	mu      sync.Mutex
	ctx     context.Context // Set by Run.
	dialing sync.WaitGroup
	hops    [roads][stages]*flow.Hop[*offer]
	// links has the next hops under flow.Up, and the senders under flow.Down.
	links [2]map[string]*link
	// failedAt has the next hops that have sent nothing since their last stream ended.
	failedAt  map[string]time.Time
	lastRoad  int
	lastStage [roads]Stage
}

// New takes the road's streams on env's node. Nothing moves before Run.
func New(env host.Env, options Options) *Runner {
	options.Cores, options.Beat = cmp.Or(options.Cores, runtime.GOMAXPROCS(0)), cmp.Or(options.Beat, defaultBeat)
	r := &Runner{
		env: env, options: options, stirred: clock.NewSignal(), arrived: clock.NewSignal(),
		links: [2]map[string]*link{{}, {}}, failedAt: map[string]time.Time{},
	}
	// Half of a road's memory is for the node's own heads, and half is divided among its peers.
	// Each half serves two: the source and the first hop, or the two stages of a role.
	half, nodes := options.Memory/roads/2, len(env.Directory.Get().Relays())+len(env.Directory.Get().Auditors())
	for road := range roads {
		r.hops[road][own] = r.newHop(road, own, half/2)
		for stage := Carrier; stage < stages; stage++ {
			r.hops[road][stage] = r.newHop(road, stage, half/2/nodes)
		}
		if options.Backlog != nil {
			r.sources = append(r.sources, r.newSource(road, half/2))
		}
	}
	r.linkToSelf()
	env.Mux.HandleStream(streamName, r.accept)
	return r
}

func (r *Runner) newHop(road int, stage Stage, bytesEach int) *flow.Hop[*offer] {
	bytesEach = max(bytesEach, leastBytes)
	return flow.NewHop(flow.Options[*offer]{
		Share: bytesEach / bytesPerHead, Bytes: bytesEach,
		Size:  func(o *offer) int { return len(o.Head) },
		Order: func(a, b *offer) int { return bytes.Compare(a.Nonce[:], b.Nonce[:]) },
		Fits: func(name string, way flow.Way, bytes int) bool {
			return stage == own && way == flow.Down || r.links[way][name].fits(road, stage, bytes)
		},
		Route: func(o *offer, draws int) string {
			to := r.options.Route(stage+1, o.verified, draws)
			r.reach(to, road, stage)
			return to
		},
	})
}

// Wake says that Backlog has a head.
func (r *Runner) Wake() { r.stirred.Raise() }

// Run moves heads until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	r.locked(func() { r.ctx = ctx })
	var running sync.WaitGroup
	for range r.options.Cores {
		running.Go(func() { r.work(ctx) })
	}
	running.Go(func() { r.followDirectory(ctx) })
	// Beats keep to a grid, so a frame's time says no more of when its heads came than which beat that was.
	for began := time.Now(); await(ctx, r.stirred) && clock.Sleep(ctx, r.options.Beat-time.Since(began)%r.options.Beat); {
		r.beat()
	}
	running.Wait()
	r.dialing.Wait()
	r.locked(func() {
		for _, links := range r.links {
			for _, l := range links {
				r.close(l, errStopped)
			}
		}
	})
}

// locked changes the hops, and asks for a beat.
func (r *Runner) locked(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	r.stirred.Raise()
}

func await(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
