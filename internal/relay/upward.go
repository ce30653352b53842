package relay

import (
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// sendUp seals the climbers that may be acknowledged, and says which climbers the mix has taken.
// The mix comes first: a fork gets out even if no copies can be made.
func (r *Relay) sendUp(ctx context.Context, in intake.HandIn, climbers []climber, t *ticket, ready bool) (taken []bool) {
	waits := ctx.Err() == nil
	var isBulk, hasRoom bool
	if len(climbers) > 0 {
		isBulk = r.isBulk(in.Client, len(climbers))
		hasRoom = waits && r.takes(len(climbers), isBulk)
	}
	entries := make([]mix.Entry, len(climbers))
	for i := range climbers {
		c := &climbers[i]
		entries[i] = r.entryOf(c.head, c, t)
		entries[i].Bulk, entries[i].Among, entries[i].Spare = isBulk, int32(in.Among), !hasRoom && !c.urgent
		entries[i].Lodged = ready && waits && !entries[i].Spare && c.seal && r.lodging.admits(c.stay)
		// A canary is timed as a fork would be.
		entries[i].Consistent = !c.urgent && (in.Client.IsValid() || in.Among > 0) && r.public.Check(c.head.LogID(), c.head.Tree()) == ledger.Consistent
		entries[i].Unkept = c.seal && !entries[i].Lodged
	}
	taken = r.mix.HandIn(in.Client, entries)
	stays := make([]*stay, 0, len(climbers))
	for i, c := range climbers {
		if entries[i].Lodged && taken[i] {
			stays = append(stays, c.stay)
		}
	}
	if len(stays) > 0 {
		r.lodging.seal(ctx, visitor.Of(in.Client), stays)
	}
	var unsealed []mix.Entry
	for i, c := range climbers {
		if entries[i].Lodged && taken[i] && !c.stay.sealed {
			unsealed = append(unsealed, entries[i])
		}
	}
	if len(unsealed) > 0 {
		r.mix.Demote(unsealed)
	}
	return taken
}

// entryOf prepares a head for the mix.
func (r *Relay) entryOf(h head.Head, c *climber, t *ticket) mix.Entry {
	// The relay's own copy stands in, so that other signature bytes go no further.
	h, _ = r.public.OwnCopy(h)
	c.stay = &stay{head: h, urgent: c.urgent}
	e := mix.Entry{Head: h, Urgent: c.urgent, Index: c.index, Came: timing.Now()}
	if t != nil {
		e.Ticket = t.id
	}
	if c.wait {
		e.WaitUntil = clock.Now().Add(r.env.Directory.Get().Timing().Grace).UnixNano()
	}
	return e
}

// receipted takes a receipt to custody's accounts and to the ticket, if any.
func (r *Relay) receipted(e mix.Entry, got receipt.Receipt) {
	r.canaries.receipted(e.Head)
	r.lodging.noteReceipt(e.Head, got, e.Lodged)
	if t := r.tickets.named(e.Ticket); t != nil {
		r.tickets.note(t, e.Index, findingOf(e.Head, got, r.Logs()))
	}
}

// adopt takes the heads that custody has recovered or inherited, or still holds after an epoch.
func (r *Relay) adopt(heads []head.Head, inherited bool) {
	if slices.ContainsFunc(heads, func(h head.Head) bool { return r.public.Settled(h) && !r.public.HasCopies(h) }) {
		r.heartbeat.Ask() // A relay without clients has only old words.
	}
	var unsafe []head.Head
	for _, h := range heads {
		if !r.lodging.isSafe(h) && !r.lodging.parking.rests(h) {
			unsafe = append(unsafe, h)
		}
	}
	if inherited {
		r.mix.Inherit(unsafe)
	} else {
		r.mix.Add(unsafe)
	}
}

// fate asks the mix first, which lets a head go only after its receipt is noted.
func (r *Relay) fate(subject head.ID) (mixed, receipted bool) {
	return r.mix.Has(subject), r.lodging.hasReceipt(subject)
}
