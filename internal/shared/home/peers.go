package home

import (
	"context"
	"maps"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// probePause is how often a peer that is down is tried again.
const probePause = time.Second

// peers is what this node has seen of the other keepers.
type peers struct {
	mu    sync.Mutex
	down  map[string]time.Time
	lives map[string]uint64
	// born is when each peer's present life was first seen.
	born map[string]time.Time
	// upsets counts the peers that went down or were seen to have started.
	upsets uint64
}

// Upsets changes whenever a keeper may have lost its disk.
func (k *Keeper) Upsets() uint64 {
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	return k.peers.upsets
}

// Up reports whether the last call to a node worked, or there was none.
func (k *Keeper) Up(name string) bool { return k.DownFor(name) == 0 }

// DownFor is how long calls to a node have been failing, or zero.
func (k *Keeper) DownFor(name string) time.Duration {
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	if since, down := k.peers.down[name]; down {
		return time.Since(since) + 1
	}
	return 0
}

// Failed notes that a call to a node did not work. It is passed by until it answers again.
func (k *Keeper) Failed(name string) {
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	if _, down := k.peers.down[name]; !down {
		k.peers.down[name] = time.Now()
		k.peers.upsets++
	}
}

func (k *Keeper) note(name string, life uint64, err error) {
	if err != nil {
		k.Failed(name)
		return
	}
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	delete(k.peers.down, name)
	if k.peers.lives[name] != life {
		k.peers.lives[name], k.peers.born[name] = life, time.Now()
		k.peers.upsets++
	}
}

func (k *Keeper) lives() map[string]uint64 {
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	return maps.Clone(k.peers.lives)
}

// ageOf is for how long a node's life has been known.
func (k *Keeper) ageOf(name string, life uint64) time.Duration {
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	if k.peers.lives[name] != life {
		return 0
	}
	return time.Since(k.peers.born[name])
}

// probeDown tries each node that is down, until ctx ends.
func (k *Keeper) probeDown(ctx context.Context) {
	for clock.Sleep(ctx, probePause) {
		var names []string
		k.peers.mu.Lock()
		for name := range k.peers.down {
			if _, listed := k.env.Directory.Get().Node(name); listed {
				names = append(names, name)
			} else {
				delete(k.peers.down, name)
			}
		}
		k.peers.mu.Unlock()
		k.probe(ctx, names)
	}
}

func (k *Keeper) probe(ctx context.Context, names []string) {
	var probing sync.WaitGroup
	defer probing.Wait()
	for _, name := range names {
		probing.Go(func() { _, _ = k.lacking(ctx, name, nil) })
	}
}
