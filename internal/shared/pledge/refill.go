package pledge

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// A starting holder asks each auditor so often, and then its other holders.
	refillTries = 3
	refillPause = 100 * time.Millisecond
	copyPause   = 2 * time.Second
	// searchWidth is how many nodes a holder asks at once when any may have the pledge.
	searchWidth = 64
)

// Run fetches the pledges that an old or empty disk lacks, and those that an edition gives this node to hold.
func (h *Holder) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	var held []directory.Node
	for ctx.Err() == nil {
		changed := h.env.Directory.Changed()
		d := h.env.Directory.Get()
		h.noteAuditors(d)
		toHold := slices.DeleteFunc(slices.Clone(d.Authors()), func(a directory.Node) bool { return !slices.Contains(holdersOf(d, a.Name), h.env.Self) })
		for _, auditor := range toHold {
			if !slices.ContainsFunc(held, func(a directory.Node) bool { return a.Key.Equal(auditor.Key) }) {
				h.refilling.Add(1)
				running.Go(func() {
					defer h.refilling.Add(-1)
					if !h.refill(ctx, auditor.Name) {
						h.copyUnderAnyKey(ctx, auditor)
					}
				})
			}
		}
		held = toHold
		h.planned.Store(d)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Restored reports whether this disk has the pledges that the edition gives it, so that the next holder may lose its own.
func (h *Holder) Restored() bool {
	return h.planned.Load() == h.env.Directory.Get() && h.refilling.Load() == 0
}

// refill reports whether the auditor gave its pledge. One that has just started has none to give.
func (h *Holder) refill(ctx context.Context, auditor string) bool {
	for range refillTries {
		call, cancel := context.WithTimeout(peer.Brief(ctx), callLimit)
		p, err := getLast.Call(call, h.env.Net, auditor, struct{}{})
		if cancel(); err == nil && p.Mark.Number > 0 {
			_, err = h.put(ctx, auditor, p) // It is a Put that comes late, and may be refused like one.
			return err == nil
		}
		if err == nil || !clock.Sleep(ctx, refillPause) {
			break
		}
	}
	return false
}

// copyUnderAnyKey copies the old key's pledge too, unless the new key has taken it over.
func (h *Holder) copyUnderAnyKey(ctx context.Context, auditor directory.Node) {
	for _, key := range auditor.Keys() {
		h.copyFromHolders(ctx, auditor, key)
		if h.holds(key) {
			return
		}
	}
}

func (h *Holder) holds(key ed25519.PublicKey) bool { return loadMark(h.env.Store, key).Number > 0 }

// copyFromHolders takes the newest pledge that the other holders have. A recall counts on whoever holds
// one, so an empty disk waits until no silent holder can have the only copy of a later pledge.
func (h *Holder) copyFromHolders(ctx context.Context, auditor directory.Node, key ed25519.PublicKey) {
	s, d := search{heard: map[string]Pledge{h.env.Self: {}}}, h.env.Directory.Get()
	holds := func() bool { return h.holds(key) || h.holds(auditor.Key) }
	s.askForCopies(ctx, h.env.Net, key, possibleHolders(d, auditor.Name))
	if len(s.newest()) == 0 && d.Serial() > 1 { // An edition may have replaced every holder.
		// In a new network all holders search, each in its own order, until their auditors pledge.
		nodes := d.Everyone()
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		for some := range slices.Chunk(nodes, searchWidth) {
			if holds() {
				break
			}
			if s.askForCopies(ctx, h.env.Net, key, some); ctx.Err() != nil {
				return
			}
		}
	}
	for tries := 0; ; tries++ {
		d = h.env.Directory.Get()
		if listed, _ := d.Node(auditor.Name); !listed.Key.Equal(auditor.Key) || !listed.HasKey(key) {
			return
		}
		silent := s.decisive(s.pledgedTo(d))
		if len(s.newest()) == 0 && d.IsLeaving(auditor.Name) { // All its holders may be leaving with it.
			silent = s.unheard([]string{auditor.Name})
		}
		if len(silent) == 0 || holds() {
			break
		}
		if tries == 1 {
			h.env.Log.Warn("a pledge cannot be copied until its auditor or these holders answer or leave the directory", "auditor", auditor.Name, "nodes", silent)
		}
		if tries > 0 && !clock.Sleep(ctx, copyPause) {
			return
		}
		s.askForCopies(ctx, h.env.Net, key, silent)
	}
	for _, p := range s.newest() {
		h.store(key, p)
	}
}

func (s *search) askForCopies(ctx context.Context, net peer.Network, auditor ed25519.PublicKey, nodes []string) {
	for from, p := range replies(ctx, callAll(peer.Brief(ctx), net, ctx.Done(), s.unheard(nodes), getCopy, auditor)) {
		s.heard[from] = genuine(auditor, p)
	}
}
