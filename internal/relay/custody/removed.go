package custody

import (
	"slices"

	"keelstone.example/treepollen/internal/shared/directory"
)

// A parcel counts on certain relays: its custodians, its key's holders, and in a small network those that it has escrow for.
// Once one of them is removed, the parcel is sealed again, and until then the relay is unready.

// hasLeft reports whether d lacks a relay, or has it leaving.
func hasLeft(d *directory.Directory, old directory.Node) bool {
	now, listed := relayNamed(d, old.Name)
	return !listed || now.Leaving || !now.Continues(old)
}

func anyHasLeft(before, d *directory.Directory) bool {
	return before != d && slices.ContainsFunc(before.Relays(), func(old directory.Node) bool { return hasLeft(d, old) })
}

// countsOnRemoved needs o.mu.
func (r *record) countsOnRemoved(d *directory.Directory) bool {
	switch {
	case r.key == nil:
		return r.staleEscrow
	case r.key.under == d:
		return false
	case r.key.under.UsesEscrow() || d.UsesEscrow(): // From seven relays, only a removal leads to escrow.
		return anyHasLeft(r.key.under, d)
	}
	return slices.ContainsFunc(slices.Concat(r.holders, r.key.holders), func(h holder) bool {
		old, held := relayNamed(r.key.under, h.name)
		return held && hasLeft(d, old)
	})
}

// hasStaleEscrow reports whether one of this relay's parcels has escrow for a key that gets none now, or lacks it altogether.
func (o *owner) hasStaleEscrow(p parcel) bool {
	pairings := o.pairings(o.env.Directory.Get())
	if !p.escrow {
		return len(pairings) > 0
	}
	readers := 0
	for _, with := range pairings {
		if _, found := p.escrowed(with); found {
			readers++
		}
	}
	return readers < p.slots
}

// isMoving reports whether a relay has been removed since the last epoch that made its copies,
// or a parcel that no such epoch replaced still counts on one.
func (o *owner) isMoving() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	d := o.env.Directory.Get()
	for _, r := range o.records {
		if r.countsOnRemoved(d) {
			return true
		}
	}
	return anyHasLeft(o.placedUnder, d)
}
