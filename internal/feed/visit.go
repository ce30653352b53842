package feed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/peer"
)

const (
	// tourTime is how long a node takes to visit all others.
	tourTime      = 190 * time.Second
	maxVisitPause = 2 * time.Second
	// A visit goes on for visitExtension after each current entry that the live streams
	// should have brought by then, since that peer may be the only way to it.
	visitExtension = time.Minute
	// In an overloaded network every peer has such entries, and more sweeps would add to the load.
	maxExtended = 4
	overdue     = 10 * time.Second
)

// visitOthers sweeps the peers that are not steady, each in turn, so that any
// path of honest nodes carries every entry.
func (f *Feed) visitOthers(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var visiting sync.Map
	seed := rand.Uint64()
	for ctx.Err() == nil {
		d := f.env.Directory.Get()
		others := slices.Concat(d.After(f.env.Self, directory.Relay), d.After(f.env.Self, directory.Auditor))
		// The same order in every tour keeps the gap between visits at one tour.
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		tour := min(tourTime, maxVisitPause*time.Duration(len(others)))
		// Visits made together share their wake-ups.
		step := tour / time.Duration(max(len(others), 1))
		together := int(maxVisitPause / max(step, 1))
		for i, node := range others {
			if i%together == 0 && !clock.Sleep(ctx, step*time.Duration(min(together, len(others)-i))) {
				return
			}
			if f.isSteady(node.Name) {
				continue
			}
			if _, busy := visiting.LoadOrStore(node.Name, true); !busy {
				running.Go(func() {
					defer visiting.Delete(node.Name)
					if f.awaitAbsence(ctx, node.Name, tour) {
						f.visit(ctx, node.Name)
					}
				})
			}
		}
	}
}

func (f *Feed) visit(ctx context.Context, name string) {
	s, brief := f.visitorOf(name), peer.Brief(ctx)
	if f.ready.isStranded() {
		got := s.catchUp(brief)
		if f.ready.report(name, got); got == failed {
			return
		}
	}
	err := s.sweep(brief, false)
	// If this node is far behind with old entries, another relay is too, and will come for them.
	if err == nil && s.wanted != nil && (s.Owed == nil || s.Owed.Rest == nil || s.role == directory.Auditor) {
		s.show(brief)
	}
	if !f.extended.TryAcquire(1) {
		return
	}
	defer f.extended.Release(1)
	for err == nil && clock.Now().Sub(s.lastOverdue) < visitExtension && clock.Sleep(ctx, sweepPause) {
		err = s.sweep(ctx, false)
	}
}

// visitorOf is the sweeper of a peer that is not steady.
func (f *Feed) visitorOf(name string) *sweeper {
	s := f.sweeperOf(name)
	if s.CaughtUp == 0 {
		// What is older than this run comes from the steady peers.
		s.CaughtUp = f.started.Unix()
	}
	return s
}
