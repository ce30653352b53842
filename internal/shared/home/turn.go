package home

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// fewCopies cost so little that they need no turn.
	fewCopies = namesAtOnce / 4
	// restShare is how much longer than an offer the rest after it is. Busy keepers answer late, and so get more rest.
	restShare = 4
	restStep  = 100 * time.Millisecond
)

// takeTurn keeps mending from crowding out the heads that wait for receipts. Large offers go one
// at a time, and with rests unless copies are lost. A sole holder that waits to be ready has its own turn.
func (k *Keeper) takeTurn(ctx context.Context, holders []string, copies int) (leave func()) {
	if copies <= fewCopies {
		return func() {}
	}
	turn := k.turn
	if k.mu.Lock(); len(holders) == 1 && k.waiting[holders[0]] != nil {
		turn = k.waiting[holders[0]]
	}
	k.mu.Unlock()
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	began := time.Now()
	return func() {
		for rest := restShare * time.Since(began); rest > 0 && !k.mayLackCopies() && clock.Sleep(ctx, min(rest, restStep)); {
			rest -= restStep
		}
		<-turn
	}
}

// mayLackCopies reports whether a keeper is lost, or has started and not been served yet.
func (k *Keeper) mayLackCopies() bool {
	for name := range k.lives() {
		if !k.isServed(name) {
			return true
		}
	}
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	for _, since := range k.peers.down {
		if time.Since(since) >= lostAfter {
			return true
		}
	}
	return false
}

// isServed reports whether the last pass for a keeper worked, and was in its present life.
func (k *Keeper) isServed(name string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	return k.passes[name].served && k.passes[name].life == k.peers.lives[name]
}
