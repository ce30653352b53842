package feed

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/peer"
)

const (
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
	steps := time.NewTicker(stepTime)
	defer steps.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case due := <-steps.C:
			if f.tour.rests(time.Since(due)) {
				continue
			}
		}
		for _, name := range f.tour.step(f.env.Directory.Get()) {
			if f.isSteady(name) {
				continue
			}
			if _, busy := visiting.LoadOrStore(name, true); !busy {
				running.Go(func() {
					defer visiting.Delete(name)
					f.visit(ctx, name)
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
