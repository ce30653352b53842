package home

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (k *Keeper) serveMended(_ context.Context, from string, life uint64) (bool, error) {
	// Only at first is a call a sign that the caller can be called too.
	if k.ageOf(from, life) < callLimit {
		k.note(from, life, nil)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.mendedFor[from] != life {
		k.changed.Raise()
	}
	return k.mendedFor[from] == life, nil
}

// awaitRestoring waits until the keepers near this auditor have given it what its disk may
// lack. One that is silent for lostAfter counts as lost, but only once another has answered:
// else it may be this node that is cut off.
func (k *Keeper) awaitRestoring(ctx context.Context) {
	d := k.env.Directory.Get()
	const near = 2 * (Copies - 1)
	names, others := spareRelays(d, maxSpare, anyone), d.After(k.env.Self, directory.Auditor)
	for i, auditor := range others {
		if i < near || i >= len(others)-near {
			names = append(names, auditor.Name)
		}
	}
	if !isAuditor(d, k.env.Self) {
		names = nil
	}
	var waiting sync.WaitGroup
	var answered atomic.Bool
	for _, name := range names {
		waiting.Go(func() {
			// A relay may lie, and never be done.
			for began, heard := time.Now(), time.Now(); isAuditor(d, name) || time.Since(began) < time.Minute; {
				call, cancel := context.WithTimeout(ctx, callLimit)
				done, err := mended.Call(call, k.env.Net, name, k.life)
				if cancel(); err == nil && (isAuditor(d, name) || len(d.Auditors()) < Copies) {
					answered.Store(true)
				}
				if err == nil || !answered.Load() {
					heard = time.Now()
				}
				if done || time.Since(heard) > lostAfter || !clock.Sleep(ctx, 200*time.Millisecond) {
					return
				}
			}
		})
	}
	waiting.Wait()
	k.restored.Store(ctx.Err() == nil)
}

// Restored reports whether this auditor has the copies that it should.
func (k *Keeper) Restored() bool { return k.restored.Load() }
