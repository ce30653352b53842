package peer

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxSpare bounds the goroutines that a crew keeps waiting.
const maxSpare = 16

// crew runs jobs on goroutines that have run one before. A new one would first grow its stack, several times.
type crew struct {
	ctx     context.Context
	jobs    chan func()
	spare   atomic.Int32
	running sync.WaitGroup
}

// start never waits for another job to end.
func (c *crew) start(job func()) {
	select {
	case c.jobs <- job:
	default:
		c.running.Go(func() {
			for ; job != nil; job = c.next() {
				job()
			}
		})
	}
}

func (c *crew) next() (job func()) {
	defer c.spare.Add(-1)
	if c.spare.Add(1) <= maxSpare {
		select {
		case job = <-c.jobs:
		case <-c.ctx.Done():
		}
	}
	return job
}
