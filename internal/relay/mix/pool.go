package mix

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// poolBytes is some 42,000 ordinary heads: over 20 s of 430 hand-ins a second with no receipt.
	poolBytes = 48 << 20
	// entryOverhead is what an entry costs beside its checkpoint: the parsed head, its place in
	// the tables here, its flight, and the door's stay and closures.
	entryOverhead = 800
	// adoptedPlaces is how many clients' room the heads without a client have in the pool.
	adoptedPlaces = 16
)

// Entry is one head of one hand-in.
type Entry struct {
	Head head.Head
	// Urgent is set for a head that conflicts with the mirror.
	Urgent bool
	// Wait, if set, keeps the head back from each crowd at which it returns true.
	Wait func() bool
	// Result, if set, is given the verified receipt of an offer made after this entry's crowd.
	// It is not called for a head that is done without one.
	Result func(receipt.Receipt)
}

// client stands for an address, under a key that never leaves memory. Those below adoptedPlaces are no client.
type client uint64

type entry struct {
	Entry
	subject head.ID
	client  client
	// index is its place in the hand-in.
	index int
	// came is when it began to wait: for its crowd, and then for its receipt.
	came   time.Time
	offers int
	// gone is set once the entry has left the pool. Queues skip it when its turn comes.
	gone bool
}

func (e *entry) place() fair.Place[client] {
	return fair.Place[client]{Urgent: e.Urgent, Log: e.Head.LogID(), Sender: e.client}
}

func (e *entry) size() int { return len(e.Head.Bytes()) + entryOverhead }

// pool holds a relay's own heads from hand-in until they have a receipt or are done.
type pool struct {
	bound  *fair.Bound[client]
	copies map[head.ID]int
	// waiting has the entries with no crowd yet, oldest first.
	waiting []*entry
	// cursor is where in waiting the next sample starts.
	cursor int
}

func newPool() pool {
	return pool{bound: fair.NewBound[client](poolBytes), copies: map[head.ID]int{}}
}

func (p *pool) add(e *entry) bool {
	if !p.bound.Take(e.place(), e.size()) {
		return false
	}
	e.subject = receipt.SubjectOf(e.Head)
	p.copies[e.subject]++
	p.waiting = append(p.waiting, e)
	return true
}

// forget reports whether e was in the pool.
func (p *pool) forget(e *entry) bool {
	if e.gone {
		return false
	}
	e.gone = true
	p.bound.Give(e.place(), e.size())
	if p.copies[e.subject]--; p.copies[e.subject] == 0 {
		delete(p.copies, e.subject)
	}
	return true
}

// release takes the entries that came until cutoff out of waiting.
func (p *pool) release(cutoff time.Time) []*entry {
	n := 0
	for n < len(p.waiting) && !p.waiting[n].came.After(cutoff) {
		n++
	}
	released := slices.Clone(p.waiting[:n])
	p.waiting, p.cursor = slices.Delete(p.waiting, 0, n), max(p.cursor-n, 0)
	return released
}

// sample returns the next n waiting entries, going round and round.
func (p *pool) sample(n int) []*entry {
	if p.cursor >= len(p.waiting) {
		p.cursor = 0
	}
	from := p.cursor
	p.cursor = min(from+n, len(p.waiting))
	return slices.Clone(p.waiting[from:p.cursor])
}

// forgetWaiting forgets some entries of the last sample.
func (p *pool) forgetWaiting(done []*entry) {
	if len(done) == 0 {
		return
	}
	for _, e := range done {
		p.forget(e)
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(e *entry) bool { return e.gone })
	p.cursor -= len(done)
}
