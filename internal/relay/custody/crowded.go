package custody

import "time"

// Heads may fill an heir's custody for good, and a dead relay's forks must get out all the same.
// So a crowded heir mixes the parcels that it cannot keep. Their custodians go on keeping them.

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
