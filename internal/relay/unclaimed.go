package relay

import (
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// A client that knows no tickets hands a head in until the answer has a proof. So the
// bridges of a ticket that nobody collects serve the next hand-in of the same client, once.
const (
	// claimTime is past the first collect of a client that follows tickets.
	claimTime = 5 * time.Second
	// unclaimedLife lets a daily client come round its relays. A full memory forgets the oldest first.
	unclaimedLife = 30 * 24 * time.Hour
	// claimBytes is about the memory of an entry in tickets.unclaimed.
	claimBytes = 160
)

// A claim names a head of one client. Nobody else may learn that it was handed in.
type claim struct {
	client visitor.ID
	log    head.LogID
	tree   head.Tree
}

type shelved struct {
	ticket *ticket
	bridge *mirror.Bridge
}

func (t *ticket) claimOf(s slot) claim { return claim{t.client, s.log, s.tree} }

// keepPrivate withholds the bridges that their client will not come back for, since whoever shares its address could.
func (t *ticket) keepPrivate(in intake.HandIn, results []api.Result) {
	for i, result := range results {
		t.slots[i].private = in.Collects || !isUnproven(result)
	}
}

// proveFromEarlier reports whether the client's own last hand-in of h has given the result its proof.
func (r *Relay) proveFromEarlier(result *api.Result, in intake.HandIn, h head.Head) bool {
	grain, ok := in.Pollen.Of(h.LogID())
	if !ok || result.Status != api.Durable {
		return false
	}
	bridge := r.tickets.redeem(claim{visitor.Of(in.Client), h.LogID(), h.Tree()})
	if bridge == nil {
		return false
	}
	result.Proof, ok = r.public.prover.prove(h.Tree(), bridge, grain)
	return ok
}

func (ts *tickets) redeem(c claim) *mirror.Bridge {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	bridge := ts.unclaimed[c].bridge
	ts.unshelve(c)
	return bridge
}

// abandon shelves the bridges that t has, and those that it gets later.
func (ts *tickets) abandon(t *ticket) {
	if t.abandoned || !t.kept {
		return
	}
	t.abandoned = true
	for _, s := range t.slots {
		ts.shelve(t, s)
	}
	ts.charge(t, len(t.slots)*claimBytes)
}

func (ts *tickets) shelve(t *ticket, s slot) {
	if t.abandoned && s.bridge != nil && !s.private {
		ts.unshelve(t.claimOf(s))
		ts.unclaimed[t.claimOf(s)] = shelved{t, s.bridge}
		t.shelved++
	}
}

func (ts *tickets) unshelve(c claim) {
	if found, ok := ts.unclaimed[c]; ok {
		found.ticket.shelved--
		delete(ts.unclaimed, c)
	}
}

// reclaim undoes abandon.
func (ts *tickets) reclaim(t *ticket) {
	t.abandoned = false
	for i := 0; t.shelved > 0; i++ {
		if c := t.claimOf(t.slots[i]); ts.unclaimed[c].ticket == t {
			ts.unshelve(c)
		}
	}
}
