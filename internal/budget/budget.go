// Package budget notices a log that signs more heads than it should, and bounds
// what others can make a node hold.
//
// Anyone can replay a log's old heads, so arrival proves nothing. A head counts
// against the log only for a time in which the log provably signed it: by its
// signed timestamp, or because the tree was smaller before and larger after.
// Only public heads are counted, which makes each node's count network-wide.
package budget

import (
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

const (
	// pollSlack allows for a tree that is seen a while after it was signed.
	pollSlack = 2 * time.Minute
	recently  = time.Hour - pollSlack
	// Memory is how long heads are counted after they became public.
	Memory = 3 * time.Hour
	// A report stands for reportLife, and is renewed while the excess lasts.
	reportLife    = time.Hour
	reportRenewal = 5 * time.Minute
)

// Seen bounds when a log's tree had a size: it was smaller at after, and larger
// at before. Either is zero if unknown.
type Seen func(log *head.Log, size int64) (after, before time.Time)

// Report shows that a log passed its budget.
type Report struct {
	_ struct{} `cbor:",toarray"`
	// Time is when, in Unix seconds.
	Time int64
	// Heads were all signed in a time that allows for fewer.
	Heads []feed.Key
}

// Budget counts the public heads of every log.
type Budget struct {
	disk kv.Store
	seen Seen

	mu   sync.Mutex
	logs map[head.LogID]*count
}

type count struct {
	// current has the heads provably signed in the last hour.
	current window
	// undated has the other heads that became public in the last hour.
	undated window
	periods map[period]*tally
	report  Report
}

// period is a run of clock hours.
type period struct {
	signed      bool // By timestamps, and not by this node's own polls.
	first, span int64
}

type tally struct {
	heads   map[feed.Key]struct{}
	touched time.Time
}

// New makes a Budget that keeps its reports on disk.
func New(disk kv.Store, seen Seen) *Budget {
	return &Budget{disk: disk, seen: seen, logs: map[head.LogID]*count{}}
}

func reportKey(log head.LogID) []byte { return kv.Key(kv.SpaceBudget, log[:]) }

func (b *Budget) countOf(log head.LogID, now time.Time) *count {
	c := b.logs[log]
	if c == nil {
		c = &count{periods: map[period]*tally{}}
		stored, _ := b.disk.Get(reportKey(log))
		c.report, _ = peer.Decode[Report](stored) // Most logs have none.
		b.logs[log] = c
	}
	c.current.expire(now.Add(-recently))
	c.undated.expire(now.Add(-time.Hour))
	return c
}

// dating is what is known about when a head was signed.
type dating struct {
	// after is set if the head was provably signed since then, within the last hour.
	after time.Time
	// fresh is set if that, or the head's timestamp, puts it in the last hour.
	fresh   bool
	periods []period
}

func (b *Budget) date(h head.Head, now time.Time) (d dating) {
	if after, before := b.seen(h.Log(), h.Size()); !after.IsZero() {
		if now.Sub(after) < recently {
			d.after, d.fresh = after, true
		}
		if before.IsZero() {
			before = now
		}
		first := entry.HourOf(after)
		d.periods = append(d.periods, period{first: first, span: max(entry.HourOf(before.Add(pollSlack))-first, 0) + 1})
	}
	if signed, ok := h.Timestamp(); ok {
		d.fresh = d.fresh || now.Sub(signed).Abs() < time.Hour
		d.periods = append(d.periods, period{signed: true, first: entry.HourOf(signed), span: 1})
	}
	return d
}

// Count adds a head that became public at the given time. Call it once a head.
func (b *Budget) Count(h head.Head, public time.Time) {
	now := clock.Now()
	if now.Sub(public) > Memory {
		return
	}
	d, key, budget := b.date(h, now), entry.HeadKey(h), h.Log().HeadsPerHour
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.countOf(h.LogID(), now)
	if !d.after.IsZero() {
		if c.current.add(d.after, key); len(c.current) > budget {
			b.report(h.LogID(), c, now, func() []feed.Key { return c.current.keys(budget + 1) })
		}
	} else if !d.fresh {
		c.undated.add(public, key)
	}
	for _, p := range d.periods {
		t := c.periods[p]
		if t == nil {
			t = &tally{heads: map[feed.Key]struct{}{}}
			c.periods[p] = t
		}
		t.heads[key], t.touched = struct{}{}, now
		if len(t.heads) > budget*int(p.span) {
			b.report(h.LogID(), c, now, func() []feed.Key { return slices.Collect(maps.Keys(t.heads)) })
		}
	}
}

func (b *Budget) report(log head.LogID, c *count, now time.Time, heads func() []feed.Key) {
	if now.Sub(time.Unix(c.report.Time, 0)).Abs() < reportRenewal {
		return
	}
	c.report = Report{Time: now.Unix(), Heads: heads()}
	var batch kv.Batch
	batch.Set(reportKey(log), peer.Encode(c.report))
	b.disk.Write(&batch)
}

// Standing is how a head that is not public yet stands with its log's budget.
type Standing struct {
	// Current is set if the head was signed in the last hour.
	Current bool
	// Over is set if the head's time already has more heads than the budget.
	// Heads that cannot be dated share one budget; nothing is reported for it.
	Over bool
	// FarOver is set if the head's time has twice that. Nodes count a little
	// differently, so only then do they stop passing on each other's heads.
	FarOver bool
	// Doubtful is set if only the undated heads make it Over, and this node has
	// not watched the log long enough to know that the head is old.
	Doubtful bool
}

// Standing says how h stands.
func (b *Budget) Standing(h head.Head) Standing {
	now := clock.Now()
	d, budget := b.date(h, now), h.Log().HeadsPerHour
	b.mu.Lock()
	c := b.countOf(h.LogID(), now)
	s := Standing{Current: d.fresh}
	weigh := func(heads, allowed int) {
		s.Over, s.FarOver = s.Over || heads > allowed, s.FarOver || heads > 2*allowed
	}
	if !d.after.IsZero() {
		weigh(len(c.current), budget)
	}
	for _, p := range d.periods {
		if t := c.periods[p]; t != nil {
			weigh(len(t.heads), budget*int(p.span))
		}
	}
	undatedOver := !d.fresh && len(c.undated) > budget
	b.mu.Unlock()
	if undatedOver && !s.Over {
		_, reached := b.seen(h.Log(), h.Size()-1)
		s.Over, s.Doubtful = true, len(d.periods) == 0 && (reached.IsZero() || now.Sub(reached) < time.Hour)
	}
	return s
}

// State is what a node says about a log's rate.
type State struct {
	// LastHour is how many heads are known to be from the last hour.
	LastHour int
	// Over is set while Report is less than an hour old, or the rate is still too high.
	Over   bool
	Report Report
}

// State says how a log stands.
func (b *Budget) State(log *head.Log) State {
	now := clock.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.countOf(log.ID(), now)
	s := State{LastHour: len(c.current), Report: c.report}
	if t := c.periods[period{signed: true, first: entry.HourOf(now), span: 1}]; t != nil {
		s.LastHour = max(s.LastHour, len(t.heads))
	}
	s.Over = s.LastHour > log.HeadsPerHour || now.Sub(time.Unix(c.report.Time, 0)).Abs() < reportLife
	return s
}

// Expire forgets the periods that have had no head for a while.
func (b *Budget) Expire() {
	now := clock.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.logs {
		maps.DeleteFunc(c.periods, func(_ period, t *tally) bool { return now.Sub(t.touched) > Memory })
	}
}
