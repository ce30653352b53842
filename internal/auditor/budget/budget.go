// Package budget notices a log that signs more heads than it should.
//
// Anyone can replay a log's old heads, so arrival proves nothing. A head counts against the log
// only for a time in which the log provably signed it: by its signed timestamp, or because the
// tree was smaller before and larger after. Every auditor counts the public heads of the last
// hour. Each past hour has three auditors that count what the homes have of it.
package budget

import (
	"math/rand/v2"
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
	// FormOf, unless nil, finds the form for a mark of an earlier release, or gives 0.
	FormOf func(feed.Key) head.Form

	disk kv.Store

	mu sync.Mutex
	// current has each log's public heads that were provably signed in the last hour.
	current   map[windowName]*window
	summaries map[hourOfLog]*Summary
	latest    latest
}

// New makes a Budget that keeps its tallies on disk.
func New(disk kv.Store) *Budget {
	return &Budget{disk: disk, current: map[windowName]*window{}, summaries: map[hourOfLog]*Summary{}, latest: latest{life: rand.Uint64() | 1}}
}

type windowName struct {
	log head.LogID
	// signed is set for the window that goes by signed times alone.
	signed bool
}

func (b *Budget) windowOf(name windowName) *window {
	if b.current[name] == nil {
		b.current[name] = &window{has: map[feed.Key]bool{}}
	}
	// Heads from the future are left by a clock that has been set back.
	b.current[name].keep(clock.Now().Add(-recently), clock.Now().Add(pollSlack))
	return b.current[name]
}

// Count adds a public head, unless it was counted before. With show, it returns the heads of the
// last hour if this takes them further past the budget.
func (b *Budget) Count(h head.Head, d Dating, show bool) (excess []feed.Key) {
	if !d.Current {
		return nil
	}
	return b.count(windowName{log: h.LogID()}, h, d.Since, show)
}

// CountSigned is Count by the signed time alone, so its excess proves itself to anyone.
func (b *Budget) CountSigned(h head.Head, show bool) (excess []feed.Key) {
	if !IsSignedLately(h) {
		return nil
	}
	signed, _ := h.Timestamp()
	return b.count(windowName{h.LogID(), true}, h, signed, show)
}

// IsSignedLately reports whether h has a signed time in the last hour.
func IsSignedLately(h head.Head) bool {
	signed, ok := h.Timestamp()
	return ok && isRecent(signed, clock.Now())
}

func (b *Budget) count(name windowName, h head.Head, at time.Time, show bool) (excess []feed.Key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := b.windowOf(name)
	// Past twice the budget, more heads would show nothing and take memory.
	c, allowed := counted{entry.HeadKey(h), h.Form()}, h.Log().HeadsPerHour
	if w.has[c.key] {
		return nil
	}
	before := w.checkpoints
	full := before > 2*allowed
	if !full {
		w.add(at, c)
	}
	if show && w.checkpoints > allowed && (full || w.checkpoints > before) {
		return w.keys(allowed + 1)
	}
	return nil
}

// LastHour is how many public heads a log provably signed in that time.
func (b *Budget) LastHour(log head.LogID) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.windowOf(windowName{log: log}).checkpoints
}

const (
	// pollSlack allows for a tree that is seen a while after it was signed.
	pollSlack = 2 * time.Minute
	recently  = time.Hour - pollSlack
)

// Period is a run of clock hours, each with one budget.
type Period struct {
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

// Arrivals is the period of the old or undated heads that come in one clock hour. Anyone can fill it, so
// its excess shows only that the log's rate is not known.
func Arrivals(now time.Time) Period { return Period{First: hourOf(now)} }

// IsArrivals reports whether p is such a period.
func (p Period) IsArrivals() bool { return p.Span == 0 }

func isRecent(t, now time.Time) bool { return now.Sub(t) > -pollSlack && now.Sub(t) < recently }

func hourOf(t time.Time) int64 { return t.Unix() / 3600 }

// Date dates h, whose tree was smaller at after and larger at before. Either is zero if unknown.
func Date(h head.Head, after, before, now time.Time) (d Dating) {
	if signed, ok := h.Timestamp(); ok {
		d.Periods = append(d.Periods, Period{Signed: true, First: hourOf(signed), Span: 1})
		if isRecent(signed, now) {
			d.Current, d.Since = true, signed
		}
	}
	if after.IsZero() {
		return d
	}
	if isRecent(after, now) {
		d.Current, d.Since = true, after
	}
	if before.IsZero() {
		before = now
	}
	first := hourOf(after)
	d.Periods = append(d.Periods, Period{First: first, Span: max(hourOf(before.Add(pollSlack))-first, 0) + 1})
	return d
}
