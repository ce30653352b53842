package relay

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// entryOf prepares a head for the mix.
func (r *Relay) entryOf(h head.Head, c *climber, t *ticket) mix.Entry {
	// The relay's own copy stands in, so that other signature bytes go no further.
	h, _ = r.public.OwnCopy(h)
	c.stay = &stay{head: h, urgent: c.urgent}
	e := mix.Entry{Head: h, Urgent: c.urgent, Index: c.index}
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
	var unsafe []head.Head
	for _, h := range heads {
		if !r.lodging.isSafe(h) && !r.lodging.parking.rests(h) && !r.lodging.paged.has(receipt.SubjectOf(h)) {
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
