package mirror

import (
	"context"
	"sync"

	"keelstone.example/treepollen/internal/machine/clock"
)

// A crew runs the chores of a node's mirrors.
type crew struct {
	mu sync.Mutex
	// start is nil unless the Set runs.
	start func(work func(context.Context))
}

func (c *crew) hire(start func(work func(context.Context))) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.start = start
}

// A chore has a goroutine only while it has work, so that an idle log costs none.
type chore struct {
	crew *crew
	// work may wait for raised.
	work   func(context.Context)
	raised clock.Signal
	// isRunning is under the crew's lock.
	isRunning bool
}

func (c *crew) newChore(work func(context.Context)) *chore {
	return &chore{crew: c, work: work, raised: clock.NewSignal()}
}

// Raise has the work done once more. It never blocks. A node that lacks the chore has nil.
func (c *chore) Raise() {
	if c == nil {
		return
	}
	c.raised.Raise()
	c.crew.mu.Lock()
	defer c.crew.mu.Unlock()
	if c.isRunning || c.crew.start == nil {
		return
	}
	c.isRunning = true
	c.crew.start(func(ctx context.Context) {
		for c.isDue(ctx) {
			c.work(ctx)
		}
	})
}

func (c *chore) isDue(ctx context.Context) bool {
	c.crew.mu.Lock()
	defer c.crew.mu.Unlock()
	select {
	case <-c.raised:
		c.isRunning = ctx.Err() == nil
	default:
		c.isRunning = false
	}
	return c.isRunning
}
