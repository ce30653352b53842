package flow

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/fair"
)

// A world is a whole road, whose nodes pay for heads and frames out of a budget for each beat.
// A frame arrives in the beat after it was sent.

const (
	second = 10 // beats
	minute = 60 * second
	// leastPatience is about two trips of a calm road.
	leastPatience = 15

	// Costs are in microseconds of a core.
	verifyCost, judgeCost, frameCost = 60, 130, 25
	coreBeat                         = 1e6 / second
)

const (
	urgent = iota
	ordinary
	lanes
)

const (
	own = iota
	carrier
	exit
	entry
	home
	stages
)

type conduct int

const (
	honest conduct = iota
	stalls         // grants its first credit, and then does nothing
	drops          // grants without end, and loses every head
	hoards         // never uses its credit
	floods         // uses all the credit that it gets
)

type simHead struct {
	id, cameAt, offers int
	fork, out          bool
}

func (h *simHead) receipt() []byte { return binary.BigEndian.AppendUint64(nil, uint64(h.id)) }

type simHop = Hop[*simHead]

type node struct {
	name    string
	conduct conduct
	dead    bool
	budget  float64
	weight  float64
	owed    float64
	hops    [lanes][stages]*simHop
	next    [stages][]*node
	sources [lanes]*Source[*simHead]
	backlog [lanes]fair.Queue[int, *simHead]
}

type tally struct{ receipts, waited, offers, repeats, frames, dealt, dealtToLiars int }

type world struct {
	t                testing.TB
	rand             *rand.Rand
	speed            float64
	relays, auditors []*node
	named            map[string]*node
	wire             []func()
	now, heads       int
	tally
	forks     [lanes][]*simHead
	worstFork [lanes]int
}

// newWorld gives each auditor speed of a core, and each relay four times that. Every twentieth relay has one of the lies.
func newWorld(t testing.TB, seed uint64, relays, auditors int, speed float64, lies ...conduct) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), speed: speed, named: map[string]*node{}}
	for i := range relays + auditors {
		n := &node{name: fmt.Sprint(i)}
		if w.named[n.name] = n; i < relays {
			w.relays = append(w.relays, n)
		} else {
			w.auditors = append(w.auditors, n)
		}
	}
	total := 0.0
	for rank, i := range w.rand.Perm(relays) {
		if n := w.relays[i]; len(lies) > 0 && rank%20 == 19 {
			n.conduct = lies[rank/20%len(lies)]
		} else {
			n.weight = 1 / float64(rank+1)
			total += n.weight
		}
	}
	columns := min(relays, 100)
	for i, n := range w.relays {
		n.weight /= total
		n.next[own] = w.relays[i/columns*columns:][:columns]
		for j := i % columns; j < relays; j += columns {
			n.next[carrier] = append(n.next[carrier], w.relays[j])
		}
		n.next[exit] = []*node{w.auditors[i%auditors], w.auditors[(i+1+i/auditors%(auditors-1))%auditors]}
	}
	for _, n := range w.auditors {
		n.next[entry] = w.auditors
	}
	w.start(w.nodes()...)
	return w
}

func (w *world) nodes() []*node { return slices.Concat(w.relays, w.auditors) }

// start gives nodes an empty memory, and new streams.
func (w *world) start(nodes ...*node) {
	for _, n := range nodes {
		n.dead = false
		for lane := range lanes {
			for stage := range stages {
				if isRelay := n.next[own] != nil; isRelay == (stage < entry) {
					n.hops[lane][stage] = NewHop(Options[*simHead]{
						Share: 1 << 15, Bytes: math.MaxInt, Size: func(*simHead) int { return 1 }, Fits: alwaysFits,
						Route: w.route(n.next[stage]), Order: func(a, b *simHead) int { return cmp.Compare(a.id, b.id) },
					})
				}
			}
			if first := n.hops[lane][own]; first != nil {
				first.OpenFrom(n.name)
				n.sources[lane] = NewSource[*simHead](SourceOptions{Room: 1 << 16, LeastPatience: leastPatience, MostPatience: 20 * second, Eager: lane == urgent})
			}
		}
	}
	w.eachStream(nodes, (*simHop).OpenTo, (*simHop).OpenFrom)
}

func (w *world) kill(nodes ...*node) {
	w.eachStream(nodes, (*simHop).CloseTo, (*simHop).CloseFrom)
	for _, n := range nodes {
		n.dead = true
	}
}

func (w *world) eachStream(of []*node, atSender, atReceiver func(*simHop, string)) {
	touched := map[*node]bool{}
	for _, n := range of {
		touched[n] = true
	}
	for _, from := range w.nodes() {
		for stage, next := range from.next {
			for _, to := range next {
				for lane := 0; lane < lanes && !from.dead && !to.dead && (touched[from] || touched[to]); lane++ {
					atSender(from.hops[lane][stage], to.name)
					atReceiver(to.hops[lane][stage+1], from.name)
				}
			}
		}
	}
}

func (w *world) route(next []*node) func(*simHead, int) string {
	return func(*simHead, int) string { return next[w.rand.IntN(len(next))].name }
}

// capacity is the heads a second that the auditors' cores allow, if frames were free.
func (w *world) capacity() float64 {
	return w.speed * 1e6 * float64(len(w.auditors)) / (verifyCost + judgeCost)
}

// run hands in heads for some beats, and returns what happened in them. They come from one
// client at each relay. Each second, another client brings a fork of each lane to some relay.
func (w *world) run(beats int, perSecond float64) tally {
	w.tally = tally{}
	for range beats {
		w.now++
		for _, n := range w.relays {
			for n.owed += perSecond / second * n.weight; n.owed >= 1; n.owed-- {
				w.handIn(n, ordinary, false)
			}
		}
		if n := w.relays[w.rand.IntN(len(w.relays))]; w.now%second == 0 && perSecond > 0 && n.conduct == honest {
			w.handIn(n, urgent, true)
			w.handIn(n, ordinary, true)
		}
		arriving := w.wire
		w.wire = nil
		for _, arrive := range arriving {
			arrive()
		}
		for _, n := range w.nodes() {
			if !n.dead {
				w.work(n)
				w.beat(n)
			}
		}
	}
	return w.tally
}

func (w *world) handIn(n *node, lane int, fork bool) {
	w.heads++
	h, client := &simHead{id: w.rand.Int(), cameAt: w.now, fork: fork}, 0
	if fork {
		w.forks[lane], client = append(w.forks[lane], h), w.heads
	}
	n.backlog[lane].Push(client, h, 1)
}

// work spends a beat of a node's processor, on its stages in turn.
func (w *world) work(n *node) {
	cores := w.speed
	if n.next[own] != nil {
		cores *= 4
	}
	n.budget = min(n.budget, 0) + cores*coreBeat
	for lane := range lanes {
		for busy := n.conduct != stalls; busy; {
			busy = false
			for stage := home; stage >= own; stage-- {
				if hop := n.hops[lane][stage]; hop != nil && n.budget > 0 {
					busy = n.serve(hop, stage) || busy
				}
			}
		}
	}
}

func (n *node) serve(hop *simHop, stage int) bool {
	job := hop.Take()
	switch {
	case job == nil:
	case stage == own:
		hop.Forward(job)
	case stage == home:
		n.budget -= judgeCost
		job.Answer(job.Head.receipt())
	default:
		n.budget -= verifyCost
		hop.Forward(job)
	}
	return job != nil
}

// beat is skipped by a node that has not paid for its last one, as a ticker drops ticks.
func (w *world) beat(n *node) {
	if n.budget < -max(judgeCost, w.speed*coreBeat/2) {
		return
	}
	for lane := range lanes {
		if n.sources[lane] != nil {
			w.offerOwn(n, lane)
		}
		for stage, hop := range n.hops[lane] {
			if hop == nil {
				continue
			}
			up, down, _ := hop.Beat()
			for _, offers := range up {
				w.sendUp(n, lane, stage, offers)
			}
			for _, replies := range down {
				w.sendDown(n, lane, stage, replies)
			}
		}
	}
}

func (w *world) offerOwn(n *node, lane int) {
	backlog := n.backlog[lane].Pop
	if n.conduct == floods && lane == ordinary {
		backlog = func() (*simHead, bool) { return &simHead{id: w.rand.Int(), out: true}, true }
	}
	heads := n.sources[lane].Beat(backlog)
	for _, h := range heads {
		w.offers++
		if h.offers++; h.offers > 1 {
			w.repeats++
		}
	}
	if err := n.hops[lane][own].Offered(n.name, heads); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) sendUp(from *node, lane, stage int, offers Offers[*simHead]) {
	to := w.named[offers.To]
	if stage == own && from.conduct == honest {
		if w.dealt += len(offers.Heads); to.conduct != honest {
			w.dealtToLiars += len(offers.Heads)
		}
	}
	if from.conduct != hoards && to.conduct != drops {
		w.send(from, to, func() {
			if err := to.hops[lane][stage+1].Offered(from.name, offers.Heads); err != nil {
				w.t.Fatal(err)
			}
		})
	}
}

func (w *world) sendDown(from *node, lane, stage int, replies Replies) {
	if stage == own {
		from.sources[lane].Replied(replies, func(h *simHead, receipt []byte) bool { return w.accept(lane, h, receipt) })
		return
	}
	if from.conduct == drops {
		replies.Limit = math.MaxUint64
	}
	to := w.named[replies.To]
	w.send(from, to, func() { to.hops[lane][stage-1].Replied(from.name, replies) })
}

func (w *world) send(from, to *node, arrive func()) {
	if from != to {
		w.frames++
		from.budget -= frameCost
		to.budget -= frameCost
	}
	w.wire = append(w.wire, func() {
		if !from.dead && !to.dead {
			arrive()
		}
	})
}

func (w *world) accept(lane int, h *simHead, receipt []byte) bool {
	if !slices.Equal(receipt, h.receipt()) {
		w.t.Fatalf("head %d got the receipt %x", h.id, receipt)
	}
	w.waited += w.now - h.cameAt
	if w.receipts++; !h.out {
		h.out = true
		w.heads--
	}
	if h.fork {
		w.worstFork[lane] = max(w.worstFork[lane], w.now-h.cameAt)
	}
	return true
}

// worst is the longest that a fork of a lane took, or has waited so far, in seconds.
func (w *world) worst(lane int) float64 {
	beats := w.worstFork[lane]
	for _, h := range w.forks[lane] {
		if !h.out {
			beats = max(beats, w.now-h.cameAt)
		}
	}
	return float64(beats) / second
}

// onRoad counts the heads that honest hops hold.
func (w *world) onRoad() (heads int) {
	for _, n := range w.nodes() {
		for _, hop := range n.hops[ordinary] {
			if hop != nil && !n.dead && n.conduct == honest {
				for _, s := range hop.senders {
					heads += s.held.heads
				}
			}
		}
	}
	return heads
}

func ratio(a, b int) float64 { return float64(a) / float64(b) }
