package mix

import (
	"slices"

	"keelstone.example/treepollen/head"
)

const (
	maxPoolHeads = 100_000
	maxPoolBytes = 24 << 20
	// Past those, each log still has this much, so that one cannot shut out the
	// rest, until the pool has half as many bytes again.
	reservedLogBytes = 1 << 20
)

// entry is one of this relay's own heads.
type entry struct {
	head head.Head
	came moment
	// byClient is set once a client of the crowd now forming has handed it in.
	byClient bool

	// The rest belongs to Step.
	ownCrowd     bool // released by this relay's crowd rather than a pooled one
	offers       int
	seenPublic   bool
	referrals    int
	nextReferral int64
}

// pool holds a relay's own heads from hand-in until they are done.
type pool struct {
	entries  map[head.ID]*entry
	bytes    int
	logBytes map[head.LogID]int
	waiting  []*entry // those with no crowd yet, oldest first
	cursor   int      // where in waiting the next sample starts
}

func (p *pool) fullFor(h head.Head) bool {
	if p.logBytes[h.LogID()] < reservedLogBytes {
		return p.bytes >= maxPoolBytes*3/2
	}
	return len(p.entries) >= maxPoolHeads || p.bytes >= maxPoolBytes
}

// add returns h's entry, which is new unless h is in the pool already.
func (p *pool) add(h head.Head, now moment) *entry {
	e := p.entries[h.ID()]
	if e == nil {
		e = &entry{head: h, came: now}
		p.entries[h.ID()] = e
		p.bytes += len(h.Bytes())
		p.logBytes[h.LogID()] += len(h.Bytes())
		p.waiting = append(p.waiting, e)
	}
	return e
}

func (p *pool) forget(e *entry) {
	delete(p.entries, e.head.ID())
	p.bytes -= len(e.head.Bytes())
	p.logBytes[e.head.LogID()] -= len(e.head.Bytes())
}

// release takes the entries that have had a crowd out of waiting: those that
// came before the given moment and, if own is set, all that a client brought.
func (p *pool) release(own bool, before moment) (released []*entry) {
	if len(p.waiting) == 0 || !own && p.waiting[0].came.order >= before.order {
		return nil
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(e *entry) bool {
		e.ownCrowd = own && e.byClient
		if !e.ownCrowd && e.came.order >= before.order {
			return false
		}
		released = append(released, e)
		return true
	})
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

// forgetWaiting forgets some of the last sample's entries, given in its order.
func (p *pool) forgetWaiting(done []*entry) {
	p.cursor -= len(done)
	p.waiting = slices.DeleteFunc(p.waiting, func(e *entry) bool {
		if len(done) == 0 || e != done[0] {
			return false
		}
		done = done[1:]
		p.forget(e)
		return true
	})
}
