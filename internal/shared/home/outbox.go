package home

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/replica"
)

const (
	// postPause makes few and large messages of the proven heads that go to relays.
	postPause = 2 * time.Second
	postLimit = 10 * time.Second
)

// outbox has the proven heads that three disks have, and their relays not yet.
type outbox struct {
	mu      sync.Mutex
	errands []*errand
	filled  clock.Signal
}

func (k *Keeper) post(errands []*errand) {
	k.outbox.mu.Lock()
	defer k.outbox.mu.Unlock()
	if k.outbox.errands = append(k.outbox.errands, errands...); len(errands) > 0 {
		k.outbox.filled.Raise()
	}
}

// emptyOutbox sends each head once. A relay that misses some is told so, and pulls them.
func (k *Keeper) emptyOutbox(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for k.outbox.filled.Wait(ctx, time.Hour) && clock.Sleep(ctx, postPause) {
		k.outbox.mu.Lock()
		errands := k.outbox.errands
		k.outbox.errands = nil
		k.outbox.mu.Unlock()
		for to, p := range k.sort(errands) {
			sending.Go(func() {
				if !k.Up(to) {
					k.peers.owe(to)
				} else if _, err := k.send(ctx, to, *p, postLimit); err != nil {
					k.peers.owe(to)
				}
			})
		}
	}
}

// sort makes a push for each relay. One that replaces a head without a proof is synced, since it frees room.
func (k *Keeper) sort(errands []*errand) map[string]*push {
	// Neighbours share their relays, which then check few stamps.
	slices.SortFunc(errands, func(a, b *errand) int { return bytes.Compare(a.Key, b.Key) })
	records := make([]replica.Record, len(errands))
	for i, e := range errands {
		records[i] = e.Record
	}
	l, lost, pushes := k.layout(), k.peers.lost(), map[string]*push{}
	var relays []string
	for i, r := range k.stamp(records) {
		if shard := r.Key[0]; i == 0 || shard != records[i-1].Key[0] {
			relays = l.withRole(directory.Relay, slices.Concat(l.edition.Holders[shard].Present, l.standIns(shard, lost)))
		}
		for _, to := range relays {
			if slices.Contains(errands[i].took, to) {
				continue
			}
			if pushes[to] == nil {
				pushes[to] = &push{Unhurried: true}
			}
			p := pushes[to]
			p.Records, p.Unhurried = append(p.Records, r), p.Unhurried && errands[i].IsNew
		}
	}
	return pushes
}
