package pledge

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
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
func Keep(env host.Env, emptyDisk bool) *Keeper {
	k := &Keeper{env: env}
	if emptyDisk {
		k.noteEmptyDisk()
	}
	Put.Handle(env.Mux, k.put)
	Get.Handle(env.Mux, k.get)
	getCopy.Handle(env.Mux, func(ctx context.Context, _, auditor string) (Pledge, error) { return k.get(ctx, auditor, struct{}{}) })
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
	return k.store(auditor.Key, p), nil
}

func (k *Keeper) store(auditor ed25519.PublicKey, p Pledge) (lost uint64) {
	k.mu.Lock()
	if held := load(k.env.Store, auditor).Mark; !p.covers(held) {
		k.mu.Unlock()
		return held.Number
	}
	k.env.Store.Write(storing(auditor, p))
	k.mu.Unlock()
	k.env.Store.WriteSync(&kv.Batch{})
	return 0
}

func (k *Keeper) get(_ context.Context, from string, _ struct{}) (Pledge, error) {
	auditor, _ := k.env.Directory.Get().Node(from)
	if auditor.Role != directory.Auditor {
		return Pledge{}, errNoAuditor
	}
	return load(k.env.Store, auditor.Key), nil
}
