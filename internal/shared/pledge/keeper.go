package pledge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// A starting keeper asks each auditor so often. One that stays silent renews its pledge when it is back.
	refillTries = 3
	refillPause = 100 * time.Millisecond
)

var (
	errNoAuditor    = errors.New("only auditors pledge")
	errOldDirectory = errors.New("the auditor's directory is out of date")
)

// Keeper holds the pledges of the auditors that choose this node.
type Keeper struct {
	env      host.Env
	mu       sync.Mutex
	restored atomic.Bool
}

// Keep makes the node a keeper.
func Keep(env host.Env) *Keeper {
	k := &Keeper{env: env}
	Put.Handle(env.Mux, k.put)
	Get.Handle(env.Mux, k.get)
	GetMark.Handle(env.Mux, func(ctx context.Context, from string, _ struct{}) (Mark, error) {
		p, err := k.get(ctx, from, struct{}{})
		return p.Mark, err
	})
	return k
}

func (k *Keeper) put(_ context.Context, from string, p Pledge) (lost uint64, err error) {
	auditor, _ := k.env.Directory.Get().Node(from)
	if auditor.Role != directory.Auditor {
		return 0, errNoAuditor
	}
	// A restored auditor must not win a quorum among keepers that it once left.
	if p.Serial < k.env.Directory.Get().Serial() {
		return 0, errOldDirectory
	}
	k.mu.Lock()
	if held := load(k.env.Store, auditor.Key).Mark; !p.covers(held) {
		k.mu.Unlock()
		return held.Number, nil
	}
	k.env.Store.Write(storing(auditor.Key, p))
	k.mu.Unlock()
	k.env.Store.WriteSync(&kv.Batch{})
	return 0, nil
}

func (k *Keeper) get(_ context.Context, from string, _ struct{}) (Pledge, error) {
	auditor, _ := k.env.Directory.Get().Node(from)
	if auditor.Role != directory.Auditor {
		return Pledge{}, errNoAuditor
	}
	return load(k.env.Store, auditor.Key), nil
}

// Run fetches the pledges that an old or empty disk lacks, and returns.
func (k *Keeper) Run(ctx context.Context) {
	var asking sync.WaitGroup
	d := k.env.Directory.Get()
	for _, auditor := range d.Auditors() {
		if slices.Contains(keepersOf(d, auditor.Name), k.env.Self) {
			asking.Go(func() { k.refill(ctx, auditor.Name) })
		}
	}
	asking.Wait()
	k.restored.Store(true)
}

// Restored reports whether Run is done, so that the next keeper may lose its disk.
func (k *Keeper) Restored() bool { return k.restored.Load() }

func (k *Keeper) refill(ctx context.Context, auditor string) {
	for range refillTries {
		call, cancel := context.WithTimeout(peer.Brief(ctx), callLimit)
		p, err := getLast.Call(call, k.env.Net, auditor, struct{}{})
		if cancel(); err == nil && p.Mark.Number > 0 {
			_, _ = k.put(ctx, auditor, p) // It is a Put that comes late, and may be refused like one.
		}
		if err == nil || !clock.Sleep(ctx, refillPause) {
			return
		}
	}
}
