package home

import (
	"math"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/shared/replica"
)

// Relays keep a proven head after its homes have folded it, in case all three lose their disks. Only then does an auditor take it back.

// next is a pull's next request, in which an auditor leaves out a relay's folded heads, and a relay those that it has sifted.
// Of an auditor's proven heads a relay asks only for the segments. It needs the lock.
func (k *Holder) next(from string, p *replica.Pull) (request replica.Request, more bool) {
	l := k.under
	if request, more = p.Next(); request.Fetch != nil && !k.room.isLimited() && !l.isAuditor(from) && len(l.Auditors()) >= Copies {
		request.Fetch.Floor = max(k.wholeAt(from, request.Fetch.Span.Shard).Add(-l.Timing().Window).Unix(), 0)
	} else if request.Fetch != nil && slices.Contains(l.own, request.Fetch.Span.Shard) {
		request.Fetch.Floor = max(request.Fetch.Floor, k.sifted.Below[from])
	}
	if request.Fetch != nil && k.room.isLimited() && l.isAuditor(from) && len(l.Auditors()) >= Copies {
		request.Fetch.LongFloor = math.MaxInt64
	}
	return request, more
}

// Unfold fetches the heads that this auditor has folded and the other homes have not, as when it folded them on a fork.
func (k *Holder) Unfold() {
	k.locked(func() { k.replica.Retake() })
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	k.peers.doubts++
	for _, a := range k.peers.known {
		a.called.Raise()
	}
}

// wholeAt is the last time at which this disk, or an auditor that gives it its hashes, had a relay's heads of a shard. It needs the lock.
func (k *Holder) wholeAt(relay string, shard byte) (at time.Time) {
	if k.replica.WasComplete(shard) {
		k.peers.with(relay, func(a *acquaintance) { at = later(a.levelAt, k.lastRan) })
	}
	if k.replica.HasAuditorsWord(shard) {
		at = later(at, k.since)
	}
	return at
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
