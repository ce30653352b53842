package custody

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

// Heads may fill an heir's custody for good, and a dead relay's forks must get out all the same.
// So a crowded heir mixes the parcels that it cannot adopt. Their custodians go on keeping them,
// and it becomes one of those, so that lost copies are replaced.

// longestRest bounds the time between two mixings of a parcel. The first rest is a lease, and each is twice the last.
const longestRest = time.Hour

type rest struct {
	length time.Duration
	due    time.Time
}

// mixOnly gives the mix a parcel's heads, and reports whether all are safe, so that to adopt it takes no room.
func (h *heir) mixOnly(from *giver, name Name, contents []byte) (takesNoRoom bool) {
	now, size := time.Now(), cost(contents)
	h.mu.Lock()
	last, again := h.mixed[name]
	h.mu.Unlock()
	// Half of the allowance stays for the parcels that have had no turn.
	if again && (now.Before(last.due) || from.allowance.Tokens() < float64(from.allowance.Burst()/2+size)) || !from.allowance.AllowN(now, size) {
		return false
	}
	length := min(max(2*last.length, paceOf(h.env).lease), longestRest)
	h.mu.Lock()
	h.mixed[name] = rest{length, now.Add(length)}
	h.mu.Unlock()
	left, _ := h.owner.mix(contents)
	return len(left.heads)+len(left.dormant) == 0
}

// keepCopy makes this relay a custodian of a parcel that it has opened, with a share that nobody offers.
// That takes the dead owner's room on this disk, and none of this relay's own custody.
func (h *heir) keepCopy(p parcel, shares []Share) {
	owner, known := h.ownerOf(p)
	if !known || h.vault.hasHad(tenant{owner, p.owner}, p.name) {
		return
	}
	// Each starts from its own place after the owner, so that heirs which choose at once differ.
	ring := h.env.Directory.Get().After(owner, directory.Relay)
	place := slices.IndexFunc(ring, func(n directory.Node) bool { return n.Name == h.env.Self })
	if place < 0 { // It is the owner, or is no longer listed.
		return
	}
	for i := range p.slots {
		slot := (place + i) % p.slots
		if slices.ContainsFunc(shares, func(s Share) bool { return int(s[0]) == slot && p.fits(s) }) {
			continue
		}
		if share, ok := p.shareOf(slot, shares); ok {
			_ = h.vault.keep(tenant{owner, p.owner}, h.vault.takeOn, p, share, true) // The parcel comes again.
		}
		return
	}
}

// ownerOf needs the word of more custodians than may lie, or a liar could fill a living relay's account.
func (h *heir) ownerOf(p parcel) (owner string, known bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	votes := map[string]int{}
	for _, g := range h.givers {
		if o := g.shares[p.name]; o.owner != "" {
			if votes[o.owner]++; votes[o.owner] >= Threshold(h.env.Directory.Get()) {
				return o.owner, true
			}
		}
	}
	return "", false
}

// hasHad reports whether a parcel is here, or has gone to heirs that secured it.
func (v *vault) hasHad(t tenant, name Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.handedOver.has(name) || v.accounts[t] != nil && v.accounts[t].items[name].synced
}
