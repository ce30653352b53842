package home

import (
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/replica"
)

// Relays keep a proven head after its homes have folded it, in case all three lose their disks. Only then does an auditor take it back.

// next is a pull's next request, which leaves out a relay's folded heads. It needs the lock.
func (k *Holder) next(from string, p *replica.Pull) (request replica.Request, more bool) {
	l := k.under
	if request, more = p.Next(); request.Fetch != nil && !k.room.isLimited() && !l.isAuditor(from) && len(l.Auditors()) >= Copies {
		request.Fetch.Floor = max(k.wholeAt(from, request.Fetch.Span.Shard).Add(-l.Timing().Window).Unix(), 0)
	}
	return request, more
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

// isVoid finds a folded head whose stamp has ended with its key. No auditor gives a new stamp, and a relay
// would keep it as unproven, in the room of possible forks.
func (k *Holder) isVoid(from string, offered replica.Record) bool {
	l := k.layout()
	if !k.room.isLimited() || l.isAuditor(from) || len(l.Auditors()) < Copies {
		return false
	}
	r := parse(offered.Value)
	if !r.isProven() || r.time >= clock.Now().Add(-l.Timing().Window).Unix() {
		return false
	}
	_, stamped := k.stampOf(l.Directory, r.body)
	return !stamped
}
