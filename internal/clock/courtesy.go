package clock

import (
	"sync/atomic"
	"time"
)

const (
	// ownTurn is more than one of the node's own threads needs.
	ownTurn = time.Millisecond
	// Other programs get at most a sixteenth of the time this way.
	restPerLoss = 15
	maxRest     = 10 * time.Second
)

// courtesy offers the core to a thread that is back from a sync. On a shared core another program
// takes it instead, for a whole slice of the kernel's, and paced work would all but stop.
type courtesy struct{ restUntil atomic.Pointer[time.Time] }

func (c *courtesy) offer(yield func()) {
	began := time.Now()
	if until := c.restUntil.Load(); until != nil && began.Before(*until) {
		return
	}
	yield()
	if lost := time.Since(began); lost > ownTurn {
		c.restUntil.Store(new(time.Now().Add(min(restPerLoss*lost, maxRest))))
	}
}
