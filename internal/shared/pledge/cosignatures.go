package pledge

import (
	"context"
	"crypto/ed25519"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// All holders may lose their disks, or go back to backups, together with their auditor. So every
// relay keeps the largest cosignature that it has seen of each auditor and log.

// getCosignatures gives an auditor those of a key.
const getCosignatures peer.Method[ed25519.PublicKey, []cosignature] = "pledge.cosignatures"

// unknownLogs is the room in a reply for logs that the directory has forgotten.
const unknownLogs = 64

type cosignature struct {
	Size             int64
	Checkpoint, Line []byte
}

// KeepCosignature stores an auditor's line for the public head of a key, unless one that large is
// stored. Only then is the head looked for. The line is durable with the store's next sync.
func (h *Holder) KeepCosignature(auditor ed25519.PublicKey, of feed.Key, line []byte, find func(feed.Key) (head.Head, bool)) {
	log, size := entry.LogOf(of), entry.SizeOf(of)
	h.mu.Lock()
	defer h.mu.Unlock()
	key := kv.Key(kv.SpaceWitness, auditor, log[:])
	if _, loaded := h.cosigned[string(key)]; !loaded {
		value, _ := h.env.Store.Get(key)
		stored, _ := peer.Decode[cosignature](value) // Having none is normal.
		h.cosigned[string(key)] = stored.Size
	}
	if size <= h.cosigned[string(key)] {
		return
	}
	if cosigned, found := find(of); found && (!h.isChangingTo(auditor) || isCosignature(auditor, cosigned, line)) {
		var b kv.Batch
		b.Set(key, peer.Encode(cosignature{Size: size, Checkpoint: cosigned.Bytes(), Line: line}))
		h.env.Store.Write(&b)
		h.cosigned[string(key)] = size
	}
}

// isChangingTo reports whether the auditor with this key may still send lines of its old one.
func (h *Holder) isChangingTo(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(h.env.Directory.Get().Auditors(), func(n directory.Node) bool { return n.OldKey != nil && n.Key.Equal(key) })
}

func (h *Holder) serveCosignatures(_ context.Context, from string, key ed25519.PublicKey) (own []cosignature, err error) {
	auditor, _ := h.env.Directory.Get().Node(from)
	if auditor.Role != directory.Auditor || len(key) != ed25519.PublicKeySize {
		return nil, errNoAuditor
	}
	prefix := storeKey(key)
	h.env.Store.Scan(append(storeKey(key), 0), kv.End(prefix), func(_, value []byte) bool {
		if c, err := peer.Decode[cosignature](value); err == nil {
			own = append(own, c)
		}
		return true
	})
	return own, nil
}

// askRelays notes the largest head of each log that the relays show this key to have cosigned.
// It returns at once, and what it returns waits for the answers.
func (b *Book) askRelays(ctx context.Context, d *directory.Directory) (wait func()) {
	s := b.search
	var relays []string
	for _, relay := range d.Relays() {
		if !s.relays[relay.Name] {
			relays = append(relays, relay.Name)
		}
	}
	answers := callInTurn(peer.Brief(ctx), b, relays, getCosignatures, b.public)
	return func() {
		for from, kept := range replies(ctx, answers) {
			s.relays[from] = true
			for _, c := range kept[:min(len(kept), len(d.Known().All())+unknownLogs)] {
				if h, err := d.Known().Open(c.Checkpoint); err == nil && h.Size() > s.cosigned[h.LogID()].Tree.N && isCosignature(b.public, h, c.Line) {
					s.cosigned[h.LogID()] = Claim{Log: h.LogID(), Tree: h.Tree(), Checkpoint: h.Bytes()}
				}
			}
		}
	}
}

// isCosignature takes the name from the line, since the auditor may have had another.
func isCosignature(auditor ed25519.PublicKey, h head.Head, line []byte) bool {
	name, _, _ := strings.Cut(strings.TrimPrefix(string(line), "— "), " ")
	alone, err := head.NewQuorum([]string{head.CosignerKey(name, auditor)}, 1)
	return err == nil && alone.Met(h, line)
}

// withCosigned replaces the claims on each log of which a larger head has been cosigned. That head
// extends all that were cosigned before it, and nothing else may link them any more.
func (s *search) withCosigned(claims []Claim) (merged []Claim) {
	largest := LargestOfEach(claims)
	for _, c := range claims {
		if s.cosigned[c.Log].Tree.N <= largest[c.Log].Tree.N {
			merged = append(merged, c)
		}
	}
	for log, c := range s.cosigned {
		if c.Tree.N > largest[log].Tree.N {
			merged = append(merged, c)
		}
	}
	return merged
}
