package observe

import "sync"

// A pool runs a bounded number of jobs at once. The observer uses no library.
type pool struct {
	sync.WaitGroup
	turns chan struct{}
}

func newPool(limit int) *pool { return &pool{turns: make(chan struct{}, limit)} }

// start waits for a turn.
func (p *pool) start(job func()) {
	p.turns <- struct{}{}
	p.Go(func() {
		defer func() { <-p.turns }()
		job()
	})
}
