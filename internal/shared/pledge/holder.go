package pledge

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

var (
	errNoAuditor    = errors.New("only auditors pledge")
	errOldDirectory = errors.New("the auditor's directory is out of date")
)

// Holder holds the pledges of the auditors that choose this node.
type Holder struct {
	env     host.Env
	started time.Time
	// refilling counts the pledges that are being fetched, and planned is the last edition for which that has begun.
	refilling atomic.Int64
	planned   atomic.Pointer[directory.Directory]

	mu sync.Mutex
	// cosigned has the sizes of the stored cosignatures, by their keys in the store.
	cosigned map[string]int64
	// marks has the marks of the pledges that this life has stored, by auditor.
	marks map[string]Mark
}

// Hold makes the node a holder.
func Hold(env host.Env) *Holder {
	h := &Holder{env: env, started: clock.Now(), cosigned: map[string]int64{}, marks: map[string]Mark{}}
	getCosignatures.Handle(env.ForAuditors(), h.serveCosignatures)
	listAuditors.Handle(env.ForAuditors(), h.serveAuditors)
	isUnused.Handle(env.ForAuditors(), h.serveUnused)
	swapVote.Handle(env.ForAuditors(), h.serveVote)
	Put.Handle(env.ForAuditors(), h.put)
	Get.Handle(env.ForAuditors(), h.get)
	getCopy.Handle(env.Mux, func(_ context.Context, _ string, auditor ed25519.PublicKey) (Pledge, error) {
		if len(auditor) != ed25519.PublicKeySize {
			return Pledge{}, errNoAuditor
		}
		return load(env.Store, auditor), nil
	})
	GetMark.Handle(env.ForAuditors(), func(ctx context.Context, from string, _ struct{}) (Mark, error) {
		p, err := h.get(ctx, from, struct{}{})
		return p.Mark, err
	})
	return h
}

func (h *Holder) put(_ context.Context, from string, p Pledge) (lost uint64, err error) {
	auditor, _ := h.env.Directory.Get().Node(from)
	if auditor.Role != directory.Auditor {
		return 0, errNoAuditor
	}
	// A restored auditor must not win a quorum among holders that it once left.
	if p.Serial < h.env.Directory.Get().Serial() {
		return 0, errOldDirectory
	}
	return h.store(auditor.Key, p), nil
}

func (h *Holder) store(auditor ed25519.PublicKey, p Pledge) (lost uint64) {
	h.mu.Lock()
	held, known := h.marks[string(auditor)]
	if !known {
		held = load(h.env.Store, auditor).Mark
	}
	if !p.covers(held) {
		h.mu.Unlock()
		return held.Number
	}
	h.env.Store.Write(storing(auditor, p))
	h.marks[string(auditor)] = p.Mark
	h.mu.Unlock()
	h.env.Store.WriteSync(&kv.Batch{})
	return 0
}

func (h *Holder) get(_ context.Context, from string, _ struct{}) (Pledge, error) {
	auditor, _ := h.env.Directory.Get().Node(from)
	if auditor.Role != directory.Auditor {
		return Pledge{}, errNoAuditor
	}
	return load(h.env.Store, auditor.Key), nil
}
