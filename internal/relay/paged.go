package relay

import (
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// A page's holders have been heard again after about confirmingTime. A head that waits for twice that goes up.
	confirmingTime = 45 * time.Second
	// Meanwhile such heads take about one part in pagedShare of custody's room.
	pagedShare = 4
)

// paged has the heads that were answered from the almanac. What a relay knows of a page's holders is seconds old,
// so such a head stays in custody, and out of the mix, until they have been heard since its hand-in.
type paged struct {
	clients *tally

	mu           sync.Mutex
	newer, older map[head.ID]pagedHead
	newerSince   time.Time
	// paidUntil is when the room will have made up for the heads so far.
	paidUntil time.Time
}

type pagedHead struct {
	handedIn       time.Time
	hasCopiesSince func(time.Time) bool
}

func newPaged() *paged {
	return &paged{clients: newTally(), newer: map[head.ID]pagedHead{}, newerSince: time.Now()}
}

// take reports whether a head may wait for its page's holders. A repeat costs as much, so this shows nothing of what is pending.
func (p *paged) take(client visitor.ID, h head.Head, hasCopiesSince func(time.Time) bool, room int) bool {
	// A client that brings bulk leaves half of a burst to the others.
	burst := confirmingTime / 2
	if p.clients.add(client, 1) {
		burst /= 2
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	owed := max(p.paidUntil.Sub(now), 0) + confirmingTime*time.Duration(pagedShare*len(h.Bytes()))/time.Duration(max(room, 1))
	if owed > burst {
		return false
	}
	p.paidUntil, p.newer[receipt.SubjectOf(h)] = now.Add(owed), pagedHead{now, hasCopiesSince}
	return true
}

func (p *paged) find(subject head.ID) (found pagedHead, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if found, ok = p.newer[subject]; !ok {
		found, ok = p.older[subject]
	}
	return found, ok
}

func (p *paged) has(subject head.ID) bool {
	_, ok := p.find(subject)
	return ok
}

func (p *paged) isConfirmed(subject head.ID) bool {
	found, ok := p.find(subject)
	return ok && found.hasCopiesSince(found.handedIn)
}

// forgetOld lets custody see each head for an epoch after it should have been confirmed.
func (p *paged) forgetOld(epoch time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.newerSince) >= 2*confirmingTime+epoch {
		p.newer, p.older, p.newerSince = map[head.ID]pagedHead{}, p.newer, time.Now()
	}
}
