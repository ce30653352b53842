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
	tourTime      = 200 * time.Second
	maxVisitPause = 2 * time.Second
	// A visit goes on for visitExtension after each entry that the live streams
	// should have brought by then, since that peer may be the only way to it.
	visitExtension = time.Minute
	overdue        = 10 * time.Second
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
		pause := min(tourTime/time.Duration(len(others)), maxVisitPause)
		for _, node := range others {
			if !clock.Sleep(ctx, pause) {
				return
			}
			if f.isSteady(node.Name) {
				continue
			}
			if _, busy := visiting.LoadOrStore(node.Name, true); !busy {
				running.Go(func() {
					defer visiting.Delete(node.Name)
					f.visit(ctx, node.Name)
				})
			}
		}
	}
}

func (f *Feed) visit(ctx context.Context, name string) {
	s := f.sweeperOf(name)
	if f.ready.isStranded() {
		got := s.catchUp(ctx)
		if f.ready.report(name, got); got == failed {
			return
		}
	}
	if s.CaughtUp == 0 {
		// What is older than this run comes from the steady peers.
		s.CaughtUp = f.started.Unix()
	}
	err := s.sweep(peer.Brief(ctx), false)
	for err == nil && clock.Now().Sub(s.lastOverdue) < visitExtension && clock.Sleep(ctx, sweepPause) {
		err = s.sweep(ctx, false)
	}
}
