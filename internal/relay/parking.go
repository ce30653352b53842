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

// parking has the heads that auditors hold, but that no relay's safe had room for. They stay in
// custody, and out of the mix. A log with many gets no more acknowledgements.
type parking struct {
	// inSafe is how many bytes of a log this relay's own safe has.
	inSafe func(head.LogID) int64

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
	// inSafe is from the last receipt. Once half of that has found its proofs, the rest is over.
	inSafe int64
	// Less will do once in each rest. So a log that proves its heads one by one at most doubles the offers.
	hastened bool
}

func newParking(inSafe func(head.LogID) int64) *parking {
	return &parking{inSafe: inSafe, heads: map[head.ID]*parked{}, byLog: map[parkedLog]int{}}
}

// note takes a head's receipt.
func (p *parking) note(h head.Head, r receipt.Receipt, inCustody bool) {
	var inSafe int64
	if r.Undeposited {
		inSafe = p.inSafe(h.LogID())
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
	at.hastened = at.hastened || inSafe < at.inSafe
	if at.seen, at.inSafe = now, inSafe; !now.Before(at.due) {
		at.rest = min(max(2*at.rest, firstRest), longestRest)
		at.due, at.hastened = now.Add(at.rest), false
	}
	if inCustody {
		p.charge(at, len(h.Bytes()))
	}
}

// rests is told of a head that custody has, and reports whether it should stay out of the mix.
func (p *parking) rests(h head.Head) bool {
	p.mu.Lock()
	at := p.heads[receipt.SubjectOf(h)]
	if at == nil {
		p.mu.Unlock()
		return false
	}
	p.charge(at, len(h.Bytes()))
	at.seen = time.Now()
	early, before, hastened := at.seen.Before(at.due), at.inSafe, at.hastened
	p.mu.Unlock() // The safe may be waiting for its disk.
	left := p.inSafe(h.LogID())
	return early && 2*left >= before && (hastened || left >= before)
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
