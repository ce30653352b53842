package home

import (
	"hash/maphash"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

// A receipt frees a head from custody, so it also waits until three relays have synced the record. All 3+f get it,
// and f that stall hold nothing up. The outbox does the pushing, so that a relay gets few and large messages.

const (
	// A relay whose push has been under way for lateAfter is no longer counted on, and the next on the ring is asked too.
	lateAfter = time.Second
	// relayedHeads, or up to twice as many, are known to be at relays when they come again.
	relayedHeads = 1 << 18
)

// AfterRelays tells done whether three relays have synced a head that Keep has deposited. It returns at once, and done must.
func (k *Holder) AfterRelays(kept Kept, done func(relayed bool)) {
	l, o, e := k.layout(), &k.outbox, kept.errand
	o.mu.Lock()
	_, relayed := o.relayed.Get(o.nameOf(e))
	if relayed = relayed && !e.gained || l.isRelayed(e); !relayed {
		if !e.gained && len(e.waiters) == 0 { // Keep has not posted it, and its first push may have failed.
			o.errands = append(o.errands, e)
		}
		if e.waiters = append(e.waiters, done); len(e.waiters) == 1 {
			o.awaited = append(o.awaited, e)
		}
		o.filled.Raise()
	}
	o.mu.Unlock()
	if relayed {
		done(true)
	}
}

func (l *layout) isRelayed(e *errand) bool { return len(l.withRole(directory.Relay, e.took)) >= Copies }

func (o *outbox) nameOf(e *errand) uint64 { return maphash.Bytes(o.seed, e.digest[:]) }

// noteAnswer takes a holder's answer to a push. If that failed, it has taken none.
func (k *Holder) noteAnswer(from string, sent, taken []*errand) {
	l, o := k.layout(), &k.outbox
	var waiters []func(bool)
	o.mu.Lock()
	for _, e := range sent {
		e.pending = slices.DeleteFunc(e.pending, func(name string) bool { return name == from })
	}
	for _, e := range taken {
		if e.took = append(e.took, from); l.isRelayed(e) {
			o.relayed.Put(o.nameOf(e), struct{}{})
			waiters, e.waiters = append(waiters, e.waiters...), nil
		}
	}
	o.mu.Unlock()
	for _, done := range waiters {
		done(true)
	}
}

// hedge asks further relays in place of those that are down, full or late, and ends the waits that have
// no hope left. It names the relays whose queues are new.
func (k *Holder) hedge() (begun []string) {
	l, o := k.layout(), &k.outbox
	isPrompt := func(name string) bool {
		q := o.queues[name]
		return k.Up(name) && (q == nil || q.sent.IsZero() || time.Since(q.sent) < lateAfter)
	}
	var waiters []func(bool)
	o.mu.Lock()
	for _, e := range o.awaited {
		if len(e.waiters) == 0 || !e.isQueued {
			continue
		}
		for _, to := range l.more(e.Key[0], directory.Relay, slices.Concat(e.took, only(e.pending, isPrompt)), Copies, func(name string) bool {
			return !slices.Contains(e.tried, name) && isPrompt(name)
		}) {
			if k.queueFor(l, to, e) {
				begun = append(begun, to)
			}
		}
		if len(l.withRole(directory.Relay, slices.Concat(e.took, only(e.pending, k.Up)))) < Copies || time.Since(e.began) > keepLimit {
			waiters, e.waiters = append(waiters, e.waiters...), nil
		}
	}
	if o.awaited = slices.DeleteFunc(o.awaited, func(e *errand) bool { return len(e.waiters) == 0 }); len(o.awaited) > 0 {
		o.filled.Raise()
	}
	o.mu.Unlock()
	for _, done := range waiters {
		done(false)
	}
	return begun
}
