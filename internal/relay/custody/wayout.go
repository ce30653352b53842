package custody

import "time"

// A relay with no way to the auditors gives its heads up to heirs that have one. In an outage nobody has,
// and nothing is shown. It takes the word of as many key holders as could open the parcels anyway.

// wayOutLife is how long a key holder's word counts. One that only calls does so once in a lease.
const wayOutLife = chokeLimit / 2

func (o *owner) hasWayOut() bool { return o.hooks.HasWayOut == nil || o.hooks.HasWayOut() }

// noteWayOut needs o.mu.
func (l *link) noteWayOut(has bool) {
	l.wayOutAt = time.Time{}
	if has {
		l.wayOutAt = time.Now()
	}
}

// isWalledIn reports whether this relay has no way to the auditors, while its heirs have. It needs o.mu.
func (o *owner) isWalledIn() bool {
	others := 0
	for _, node := range o.nearby(o.sizes().Holders) {
		if l := o.links[node.Name]; l != nil && time.Since(l.wayOutAt) < wayOutLife {
			others++
		}
	}
	return !o.hasWayOut() && others >= o.sizes().Threshold
}

// SendingProblem says that this relay leaves its heads to its heirs. It is empty otherwise.
func (c *Custody) SendingProblem() string {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if c.owner.choked < chokeLimit {
		return ""
	}
	return "the relay has got nothing out for minutes, and leaves its heads to its heirs: check its outgoing connections"
}
