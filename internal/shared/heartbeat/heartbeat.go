// Package heartbeat tells a relay which of its public heads and almanac pages are on its neighbours' disks too.
//
// Each relay lists the keys of what it has synced. About once a second a relay that has clients asks its nearest
// neighbours on the ring what has changed in their lists. So the door can acknowledge a public head from memory.
//
// A neighbour's word is old by the time that it is used. So it counts only if it was asked for after the hand-in,
// or if it is under two seconds old and two more neighbours than needed have given it.
// No question names a key, so neighbours learn nothing of what clients bring.
package heartbeat

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// Period is the time between beats. Each comes Lag after a multiple of it on the clock, when neighbours have synced that second's heads.
	Period, Lag = time.Second, 300 * time.Millisecond
	// A word is fresh for wordLife from its question. It then counts if margin more neighbours than needed have given it.
	wordLife, margin = 2 * time.Second, 2
	// Notice is how long before it deletes a page a relay withdraws it.
	Notice = 5 * wordLife
	// A peer may be sent servedRate bytes of keys a second, or a whole list at once. Each call counts as callCost more.
	servedRate, servedAtOnce, callCost = 1 << 20, 3 << 20, 1 << 10
)

// Heartbeat is one relay's list of keys, and what it knows of its neighbours' lists.
type Heartbeat struct {
	env     host.Env
	stalled func() bool
	own     *inventory
	load    loadMeter
	shares  *peer.Shares
	known   atomic.Pointer[ring]
	// due wakes the caller of neighbours.
	due, heard clock.Signal

	mu         sync.RWMutex
	holders    holders
	neighbours map[string]*neighbour
	// vouching has the neighbours with a part in holders, and asked those of the latest round.
	vouching, asked []*neighbour
	rounds
}

// A ring is worked out once for each edition, since that walks all relays.
type ring struct {
	under  *directory.Directory
	after  []directory.Node
	quorum directory.CustodyQuorum
}

// New answers neighbours, but not while stalled says that the disk does not sync.
func New(env host.Env, stalled func() bool) *Heartbeat {
	h := &Heartbeat{
		env: env, stalled: stalled, own: newInventory(), shares: peer.NewShares(servedRate, servedAtOnce),
		load: loadMeter{stirred: clock.NewSignal()}, due: clock.NewSignal(), heard: clock.NewSignal(),
		holders: holders{byKey: map[Key]uint64{}, taken: ownBit}, neighbours: map[string]*neighbour{}, rounds: rounds{advanced: make(chan struct{})},
	}
	h.load.rise.Store(newRise())
	Beat.Handle(env.Mux, h.serve)
	return h
}

// Run beats until ctx ends.
func (h *Heartbeat) Run(ctx context.Context) {
	var calling sync.WaitGroup
	defer must.Wait(&calling)
	calling.Go(func() { h.callNeighbours(ctx) })
	for h.load.awaitBeat(ctx) {
		// With fewer hand-ins than beats, it is cheaper that each asks for itself.
		if h.Load() > Quiet {
			h.Ask()
		}
	}
}

// Vouch tells neighbours that something is on this relay's disk, verified and synced.
func (h *Heartbeat) Vouch(key Key) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.own.add(key) {
		h.holders.byKey[key] |= ownBit
	}
}

// Withdraw undoes Vouch.
func (h *Heartbeat) Withdraw(key Key) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.own.remove(key)
	h.holders.put(key, h.holders.byKey[key]&^ownBit)
}

// Vouches reports whether this relay does.
func (h *Heartbeat) Vouches(key Key) bool { return h.own.has(key) }

// Heard is raised when a neighbour has answered. It serves one listener.
func (h *Heartbeat) Heard() clock.Signal { return h.heard }

func (h *Heartbeat) serve(_ context.Context, from string, q Question) (Answer, error) {
	if h.stalled() {
		return Answer{}, errors.New("the disk does not sync")
	}
	if h.shares.Take(from, callCost) {
		h.load.noteNeighbour(q.Load)
		if a := h.own.answer(q.Known, q.mostKeys()); h.shares.Take(from, len(Key{})*(len(a.Vouched)+len(a.Withdrawn))) {
			return a, nil
		}
	}
	return Answer{}, errors.New("asked too often")
}

func (h *Heartbeat) ring() *ring {
	known, d := h.known.Load(), h.env.Directory.Get()
	if known == nil || known.under != d {
		known = &ring{d, d.After(h.env.Self, directory.Relay), d.SettlingQuorum(h.env.Self)}
		h.known.Store(known)
	}
	return known
}

func (r *ring) has(name string) bool {
	node, _ := r.under.Node(name)
	return node.Role == directory.Relay
}
