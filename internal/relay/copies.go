package relay

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// A publicHead is a head of a hand-in whose copies the last beat has not shown. It goes up only if neighbours do not confirm them.
type publicHead struct {
	climber
	// key names the head, or its page.
	key heartbeat.Key
}

// keyOfPaged gives the key by which neighbours vouch for a head from a page, and whether fresh words show its copies.
func (r *Relay) keyOfPaged(h head.Head, page almanac.Digest) (key heartbeat.Key, hasCopies bool) {
	if key = heartbeat.PageKey(page); r.heartbeat.HasSpareCopies(key) {
		return key, true
	}
	// Neighbours have a current head long before they have its page.
	if own := entry.HeadKey(h).Short(); r.heartbeat.Vouches(own) && r.public.Settled(h) {
		return own, r.heartbeat.HasSpareCopies(own)
	}
	return key, false
}

// askFor begins the round that is to confirm the heads' copies.
func (r *Relay) askFor(heads []publicHead) heartbeat.Round {
	keys := make([]heartbeat.Key, len(heads))
	for i, h := range heads {
		keys[i] = h.key
	}
	return r.heartbeat.AskFor(keys)
}

// unconfirmed waits for a round, and returns the heads whose copies it has not found.
func (r *Relay) unconfirmed(ctx context.Context, client visitor.ID, round heartbeat.Round, heads []publicHead) (lacking []climber) {
	defer timing.Copies.Since(time.Now())
	ctx, done := r.lodging.awaitNeighbours(ctx, client)
	defer done()
	for _, h := range slices.DeleteFunc(heads, func(h publicHead) bool { return round.Confirms(ctx, h.key) }) {
		lacking = append(lacking, h.climber)
	}
	return lacking
}
