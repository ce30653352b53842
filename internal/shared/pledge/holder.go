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
}

// Hold makes the node a holder.
func Hold(env host.Env) *Holder {
	h := &Holder{env: env, started: clock.Now(), cosigned: map[string]int64{}}
	getCosignatures.Handle(env.ForAuditors(), h.serveCosignatures)
	listAuditors.Handle(env.ForAuditors(), h.serveAuditors)
	isUnused.Handle(env.ForAuditors(), h.serveUnused)
	swapVote.Handle(env.ForAuditors(), h.serveVote)
	Put.Handle(env.ForAuditors(), h.put)
	Amend.Handle(env.ForAuditors(), h.amend)
	Get.Handle(env.ForAuditors(), h.get)
	getCopy.Handle(env.Mux, func(_ context.Context, _ string, auditor ed25519.PublicKey) (Pledge, error) {
		if len(auditor) != ed25519.PublicKeySize {
			return Pledge{}, errNoAuditor
		}
		return load(env.Store, auditor), nil
	})
	GetMark.Handle(env.ForAuditors(), func(_ context.Context, from string, _ struct{}) (Mark, error) {
		key, err := h.keyOf(from)
		if err != nil {
			return Mark{}, err
		}
		return loadMark(env.Store, key), nil
	})
	return h
}

func (h *Holder) keyOf(name string) (ed25519.PublicKey, error) {
	auditor, _ := h.env.Directory.Get().Node(name)
	if auditor.Role != directory.Auditor {
		return nil, errNoAuditor
	}
	return auditor.Key, nil
}

// keyFor is keyOf for storing a pledge. A restored auditor must not win a quorum among holders that it once left.
func (h *Holder) keyFor(name string, p Pledge) (ed25519.PublicKey, error) {
	key, err := h.keyOf(name)
	if err == nil && p.Serial < h.env.Directory.Get().Serial() {
		return nil, errOldDirectory
	}
	return key, err
}

func (h *Holder) put(_ context.Context, from string, p Pledge) (lost uint64, err error) {
	key, err := h.keyFor(from, p)
	if err != nil {
		return 0, err
	}
	return h.store(key, p), nil
}

func (h *Holder) store(auditor ed25519.PublicKey, p Pledge) (lost uint64) {
	b := storing(auditor, p)
	defer h.env.Store.WriteSync(&kv.Batch{})
	h.mu.Lock()
	defer h.mu.Unlock()
	if held := loadMark(h.env.Store, auditor); !p.covers(held) {
		return held.Number
	}
	h.env.Store.Write(b)
	return 0
}

func (h *Holder) amend(_ context.Context, from string, a Amendment) (Held, error) {
	key, err := h.keyFor(from, a.Pledge)
	if err != nil {
		return Held{}, err
	}
	b := amending(key, a.Pledge)
	defer h.env.Store.WriteSync(&kv.Batch{})
	h.mu.Lock()
	defer h.mu.Unlock()
	switch held := loadMark(h.env.Store, key); {
	case a.appliesTo(held):
		h.env.Store.Write(b)
		return Held{Number: a.Pledge.Mark.Number}, nil
	case held.Life == a.Pledge.Mark.Life:
		return Held{Number: held.Number}, nil
	case !a.Pledge.covers(held):
		return Held{Lost: held.Number}, nil
	default:
		return Held{}, nil
	}
}

func (h *Holder) get(_ context.Context, from string, _ struct{}) (Pledge, error) {
	key, err := h.keyOf(from)
	if err != nil {
		return Pledge{}, err
	}
	return load(h.env.Store, key), nil
}
