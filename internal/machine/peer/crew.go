package peer

import "sync"

// maxSpare bounds the goroutines that a crew keeps waiting.
const maxSpare = 16

// crew runs jobs on the goroutine that ran one last. A new one would first grow its stack, several times.
// No job waits for another to end.
type crew struct {
	// inTurn suits jobs that seldom block. One goroutine then runs them all, and another takes over if it does block.
	inTurn  bool
	running sync.WaitGroup

	mu    sync.Mutex
	jobs  []func()
	spare []chan struct{}
	// coming counts the goroutines that were woken or started, and have yet to look for a job.
	coming  int
	stopped bool
}

func (c *crew) start(job func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.jobs = append(c.jobs, job)
	c.wake()
}

// wake needs c.mu.
func (c *crew) wake() {
	if c.coming >= len(c.jobs) || c.inTurn && c.coming > 0 {
		return
	}
	c.coming++
	if last := len(c.spare) - 1; last >= 0 {
		c.spare[last] <- struct{}{}
		c.spare = c.spare[:last]
	} else {
		c.running.Go(c.work)
	}
}

func (c *crew) work() {
	woken := make(chan struct{}, 1)
	c.mu.Lock()
	for {
		for c.coming--; len(c.jobs) > 0; {
			job := c.jobs[0]
			c.jobs[0], c.jobs = nil, c.jobs[1:]
			c.wake()
			c.mu.Unlock()
			job()
			c.mu.Lock()
		}
		if c.stopped || len(c.spare) == maxSpare {
			c.mu.Unlock()
			return
		}
		c.spare = append(c.spare, woken)
		c.mu.Unlock()
		<-woken
		c.mu.Lock()
	}
}

// dismiss ends each goroutine, now and later, once it has no job.
func (c *crew) dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, woken := range c.spare {
		woken <- struct{}{}
	}
	c.coming, c.spare, c.stopped = c.coming+len(c.spare), nil, true
}
