package relay

import (
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// A parked head is offered again after firstRest, and then after twice as long each time, up to
	// longestRest. Each offer may show its relay to a colluder.
	firstRest, longestRest = 4 * time.Minute, time.Hour
	// A log is closed once its parked heads have one part in parkedShare of the room that is left.
	parkedShare = 8
)

// parking has the heads that auditors hold, but that relays had no room for. They stay in
// custody, and out of the mix. A log with many gets no more acknowledgements.
type parking struct {
	// unresolved counts the heads of a log that auditors have no verdict on. Each that gets its proof frees room.
	unresolved func(head.LogID) int64

	mu    sync.Mutex
	heads map[head.ID]*parked
	bytes int
	byLog map[parkedLog]int
}

// parkedLog keeps a log's conflicting heads apart, so that its unproven ones shut no fork out.
type parkedLog struct {
	log         head.LogID
	conflicting bool
}

type parked struct {
	of parkedLog
	// charged is zero until the head is known to be in custody. One that got retry never is.
	charged   int
	rest      time.Duration
	due, seen time.Time
	// unresolved is the most since the last receipt. A rest ends early when that falls, and once more when it halves.
	// So a log that steers the count at most triples the offers.
	unresolved int64
	hastened   int
	woken      bool
}

func newParking(unresolved func(head.LogID) int64) *parking {
	return &parking{unresolved: unresolved, heads: map[head.ID]*parked{}, byLog: map[parkedLog]int{}}
}

// note takes a head's receipt.
func (p *parking) note(h head.Head, r receipt.Receipt, inCustody bool) {
	var unresolved int64
	if r.Undeposited {
		unresolved = p.unresolved(h.LogID())
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !r.Undeposited {
		p.forget(receipt.SubjectOf(h))
		return
	}
	now, at := time.Now(), p.heads[receipt.SubjectOf(h)]
	if at == nil {
		if len(p.heads) >= maxReceipts && !inCustody {
			return
		}
		at = &parked{of: parkedLog{h.LogID(), r.Evidence != nil}}
		p.heads[receipt.SubjectOf(h)] = at
	}
	if at.seen, at.unresolved, at.woken = now, unresolved, false; !now.Before(at.due) {
		at.rest = min(max(2*at.rest, firstRest), longestRest)
		at.due, at.hastened = now.Add(at.rest), 0
	}
	if inCustody {
		p.charge(at, len(h.Bytes()))
	}
}

// rests is told of a head that custody has, and reports whether it should stay out of the mix.
func (p *parking) rests(h head.Head) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := p.heads[receipt.SubjectOf(h)]
	if at == nil {
		return false
	}
	p.charge(at, len(h.Bytes()))
	at.seen = time.Now()
	left := p.unresolved(h.LogID())
	if at.unresolved = max(at.unresolved, left); !at.woken && (at.hastened == 0 && left < at.unresolved || at.hastened == 1 && 2*left < at.unresolved) {
		at.woken, at.hastened = true, at.hastened+1
	}
	return !at.woken && at.seen.Before(at.due)
}

// admits reports whether a log may add a head to a custody with that much room. Parked heads leave half
// of it free, since a relay with less takes few heads as an heir.
func (p *parking) admits(log head.LogID, conflicting bool, room int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.byLog[parkedLog{log, true}]
	if !conflicting {
		own += p.byLog[parkedLog{log, false}]
	}
	return own == 0 || parkedShare*own < room/2-p.bytes
}

// forgetUnseen drops the heads that custody has not shown since a time: it has freed them, or never had them.
func (p *parking) forgetUnseen(since time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, at := range p.heads {
		if at.seen.Before(since) {
			p.forget(id)
		}
	}
}

// forget needs p.mu.
func (p *parking) forget(id head.ID) {
	if at := p.heads[id]; at != nil {
		p.charge(at, 0)
		delete(p.heads, id)
	}
}

// charge needs p.mu.
func (p *parking) charge(at *parked, bytes int) {
	p.bytes += bytes - at.charged
	p.byLog[at.of] += bytes - at.charged
	at.charged = bytes
}
