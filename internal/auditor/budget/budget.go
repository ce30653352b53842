// Package budget notices a log that signs more heads than it should.
//
// Anyone can replay a log's old heads, so arrival proves nothing. A head counts against the log
// only for a time in which the log provably signed it: by its signed timestamp, or because the
// tree was smaller before and larger after. Every auditor counts the public heads of the last
// hour. Each past hour has one auditor that counts what the homes have of it.
package budget

import (
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Budget is one auditor's counts.
type Budget struct {
	disk kv.Store

	mu sync.Mutex
	// current has each log's public heads that were provably signed in the last hour.
	current map[head.LogID]*window
	tallies map[hourOfLog]int
}

// New makes a Budget that keeps its tallies on disk.
func New(disk kv.Store) *Budget {
	return &Budget{disk: disk, current: map[head.LogID]*window{}, tallies: map[hourOfLog]int{}}
}

func (b *Budget) windowOf(log head.LogID) *window {
	if b.current[log] == nil {
		b.current[log] = &window{has: map[feed.Key]bool{}}
	}
	// Heads from the future are left by a clock that has been set back.
	b.current[log].keep(clock.Now().Add(-recently), clock.Now().Add(pollSlack))
	return b.current[log]
}

// Count adds a public head, unless it was counted before. With show, it returns the heads of the
// last hour if this takes them further past the budget.
func (b *Budget) Count(h head.Head, d Dating, show bool) (excess []feed.Key) {
	if !d.Current {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	w := b.windowOf(h.LogID())
	// Past twice the budget, more heads would show nothing and take memory.
	if full := len(w.heads) > 2*h.Log().HeadsPerHour; (full && !w.has[entry.HeadKey(h)] || w.add(d.Since, entry.HeadKey(h))) && show && len(w.heads) > h.Log().HeadsPerHour {
		return w.keys(min(h.Log().HeadsPerHour+1, maxShown))
	}
	return nil
}

// LastHour is how many public heads a log provably signed in that time.
func (b *Budget) LastHour(log head.LogID) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.windowOf(log).heads)
}

// maxShown keeps a report within one entry.
const maxShown = 30_000

const (
	// pollSlack allows for a tree that is seen a while after it was signed.
	pollSlack = 2 * time.Minute
	recently  = time.Hour - pollSlack
)

// Period is a run of clock hours, each with one budget.
type Period struct {
	_ struct{} `cbor:",toarray"`
	// Signed is set for a time by the log's own timestamp, and not by an auditor's polls.
	Signed      bool
	First, Span int64
}

// Dating is what is known about when a head was signed.
type Dating struct {
	// Current is set if that was in the last hour.
	Current bool
	// Since is the earliest time at which a current head can have been signed.
	Since   time.Time
	Periods []Period
}

func hourOf(t time.Time) int64 { return t.Unix() / 3600 }

// Date dates h, whose tree was smaller at after and larger at before. Either is zero if unknown.
func Date(h head.Head, after, before, now time.Time) (d Dating) {
	if signed, ok := h.Timestamp(); ok {
		d.Periods = append(d.Periods, Period{Signed: true, First: hourOf(signed), Span: 1})
		if age := now.Sub(signed); age > -pollSlack && age < recently {
			d.Current, d.Since = true, signed
		}
	}
	if after.IsZero() {
		return d
	}
	if age := now.Sub(after); age > -pollSlack && age < recently {
		d.Current, d.Since = true, after
	}
	if before.IsZero() {
		before = now
	}
	first := hourOf(after)
	d.Periods = append(d.Periods, Period{First: first, Span: max(hourOf(before.Add(pollSlack))-first, 0) + 1})
	return d
}
