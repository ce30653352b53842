package heartbeat

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

// HasSpareCopies reports whether a key is here, and fresh words put it at so many neighbours
// that it would have its copies even if two had been lost since. It calls nobody.
func (h *Heartbeat) HasSpareCopies(key Key) bool {
	now := time.Now()
	return h.isHeld(key, margin, func(n *neighbour) bool { return n.isFresh(now) })
}

// HasCopies reports whether a key is here, and enough neighbours have vouched for it
// since the last round that found too few copies of anything. It calls nobody.
func (h *Heartbeat) HasCopies(key Key) bool {
	return h.isHeld(key, 0, func(n *neighbour) bool { return n.heard >= h.lacking })
}

// HadCopies reports whether a key is here, and enough neighbours vouched for it when they were last heard.
// Unlike HasCopies it depends on no hand-in, so no flood of those can hold it back.
func (h *Heartbeat) HadCopies(key Key) bool {
	return h.isHeld(key, 0, func(*neighbour) bool { return true })
}

// Holders gives the neighbours that vouched for a key when they were last heard.
func (h *Heartbeat) Holders(key Key) (nodes []directory.Node) {
	r := h.ring()
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, name := range h.holdersOf(nil, h.holders.byKey[key], r, func(*neighbour) bool { return true }) {
		node, _ := r.under.Node(name)
		nodes = append(nodes, node)
	}
	return nodes
}

func (h *Heartbeat) isHeld(key Key, spare int, counts func(*neighbour) bool) bool {
	r := h.ring()
	h.mu.RLock()
	defer h.mu.RUnlock()
	set := h.holders.byKey[key]
	names := h.holdersOf(make([]string, 0, MostAsked), set, r, counts)
	return set&ownBit != 0 && len(names) >= r.quorum.Total+spare && r.quorum.IsMetBy(names)
}

// holdersOf needs h.mu.
func (h *Heartbeat) holdersOf(names []string, set uint64, r *ring, counts func(*neighbour) bool) []string {
	for _, n := range h.vouching {
		if set&n.bit != 0 && counts(n) && !n.conn.Closed() && (n.chosenFrom == r || r.has(n.name)) {
			names = append(names, n.name)
		}
	}
	return names
}

// Confirms waits until it knows whether a key is here and at enough neighbours, by words of this round or later ones.
// It reports false if too few answer in time.
func (r Round) Confirms(ctx context.Context, key Key) bool {
	h := r.of
	if !h.own.has(key) {
		return false
	}
	held, isLate := r.await(ctx, r.ends, key)
	// Its own calls began only when the open ones had been answered, so on a slow link they need their own time.
	if isLate && r.isAnswered(func(n *neighbour) bool { return n.answeredIn >= r.number }) {
		held, _ = r.await(ctx, r.ends.Add(roundLimit), key)
	}
	if !held {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.lacking = max(h.lacking, r.number)
	}
	return held
}

func (r Round) await(ctx context.Context, end time.Time, key Key) (held, isLate bool) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for {
		advanced := r.more()
		if r.of.isHeld(key, 0, r.hasHeard) {
			return true, false
		}
		if advanced == nil {
			return false, false
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return false, true
		}
	}
}

func (r Round) hasHeard(n *neighbour) bool { return n.heard >= r.number }

// more returns a channel that is closed by the next answer, or nil if none is worth waiting for.
// Once a quorum has answered, those that are known to be slow are not.
func (r Round) more() <-chan struct{} {
	h := r.of
	h.mu.RLock()
	advanced, isOpen, isTimely := h.advanced, h.chosenFor < r.number, h.chosenFor < r.number
	for _, n := range h.asked {
		if n.tried < r.number && r.number <= h.dueFor(n) || n.hasMore {
			isOpen, isTimely = true, isTimely || n.down.IsZero()
		}
	}
	h.mu.RUnlock()
	if !isOpen || !isTimely && r.isAnswered(r.hasHeard) {
		return nil
	}
	return advanced
}

func (r Round) isAnswered(counts func(*neighbour) bool) bool {
	h := r.of
	h.mu.RLock()
	defer h.mu.RUnlock()
	var names []string
	for _, n := range h.asked {
		if counts(n) {
			names = append(names, n.name)
		}
	}
	return h.ring().quorum.IsMetBy(names)
}
