package judge

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Marks wait in memory. So a home that starts marks again the copies that came since it last sent any.

var sentKey = kv.Key(kv.SpaceBudget, []byte("marks sent"))

// sentSlack covers the marks that were still on their way, or not yet on their counters' disks.
const sentSlack = time.Minute

// unsent is the time whose marks the last run may have lost.
type unsent struct {
	from, to time.Time
	madeUp   atomic.Bool
	// spare has the marks of the latest copies from other homes, the oldest first. It needs j.mu.
	spare []budget.Mark
	// upsets is the homes' count when spare was last looked at.
	upsets uint64
}

func (j *Judge) loadUnsent() {
	j.unsent.to = clock.Now()
	if stored, _ := j.env.Store.Get(sentKey); len(stored) == 8 {
		j.unsent.from = time.Unix(int64(binary.BigEndian.Uint64(stored)), 0).Add(-sentSlack)
		return
	}
	j.unsent.madeUp.Store(true)
	j.noteSent()
}

func (j *Judge) noteSent() {
	if j.unsent.madeUp.Load() {
		var b kv.Batch
		b.Set(sentKey, kv.Uint(clock.Now().Unix()))
		j.env.Store.Write(&b)
	}
}

func (u *unsent) mayInclude(came int64) bool {
	return !u.madeUp.Load() && u.from.Unix() <= came && came <= u.to.Unix()
}

func (j *Judge) markIfUnsent(e feed.Entry) {
	if !j.unsent.mayInclude(e.Time) {
		return
	}
	if h, _, err := entry.Open(j.env.Directory.Get().Logs(), e); err == nil && j.Check(h.LogID(), h.Tree()) != ledger.Conflicting {
		j.mark(h, j.date(h).Periods, e.Time)
	}
}

// keepSpareMarks holds the marks of a copy back, in case the home that sent it is lost before it has sent them.
func (j *Judge) keepSpareMarks(h head.Head) {
	periods, now := j.date(h).Periods, clock.Now().Unix()
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, period := range periods {
		j.unsent.spare = append(j.unsent.spare, budget.Mark{Period: period, Key: entry.HeadKey(h), Form: h.Form(), Came: now})
	}
	j.unsent.spare = j.unsent.spare[max(len(j.unsent.spare)-maxMarks/2, 0):]
}

// useSpareMarks sends them once an auditor has gone down or started. Like all marks that are made up for, they renew no report.
func (j *Judge) useSpareMarks() {
	var due []budget.Mark
	upsets, oldest := j.Homes.Upsets(), clock.Now().Add(-sentSlack).Unix()
	j.mu.Lock()
	for len(j.unsent.spare) > 0 && j.unsent.spare[0].Came < oldest {
		j.unsent.spare = j.unsent.spare[1:]
	}
	if upsets != j.unsent.upsets {
		due, j.unsent.spare, j.unsent.upsets = j.unsent.spare, nil, upsets
	}
	j.mu.Unlock()
	due = slices.DeleteFunc(due, func(m budget.Mark) bool { // An old copy that has only moved was counted long ago.
		e, held := j.Homes.Get(m.Key)
		return !held || e.Time < oldest
	})
	j.mu.Lock()
	defer j.mu.Unlock()
	j.marks = append(j.marks, due[:min(len(due), maxMarks-len(j.marks))]...)
}
