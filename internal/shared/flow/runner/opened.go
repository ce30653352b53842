package runner

import (
	"crypto/sha256"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
)

// opened spares a second check of a head that many peers send. It never has a head from this
// node's own clients, so the time that a check takes says nothing about those.
type opened struct {
	room int

	mu           sync.Mutex
	under        *head.Logs
	newer, older map[[sha256.Size]byte]head.Head
	bytes        int
}

func (o *opened) open(env host.Env, note []byte) (h head.Head, err error) {
	logs, sum := env.Directory.Get().Carried(), sha256.Sum256(note)
	o.mu.Lock()
	if o.under != logs {
		o.under, o.newer = logs, nil
	}
	if o.newer == nil || o.bytes > o.room/2 {
		o.newer, o.older, o.bytes = map[[sha256.Size]byte]head.Head{}, o.newer, 0
	}
	newer, old := o.newer, o.older[sum]
	h = newer[sum]
	o.mu.Unlock()
	if !h.IsZero() {
		return h, nil
	}
	if h = old; h.IsZero() {
		env.Spend(host.Verification)
		if h, err = logs.Open(note); err != nil {
			return h, err
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	newer[sum] = h
	o.bytes += len(note) + flightBytes
	return h, nil
}
