package judge

import (
	"encoding/binary"
	"sync/atomic"
	"time"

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

func (j *Judge) markIfUnsent(e feed.Entry) {
	if j.unsent.madeUp.Load() || e.Time < j.unsent.from.Unix() || e.Time > j.unsent.to.Unix() {
		return
	}
	if h, _, err := entry.Open(j.env.Directory.Get().Logs(), e); err == nil && j.Check(h.LogID(), h.Tree()) != ledger.Conflicting {
		j.mark(h, j.date(h).Periods, e.Time)
	}
}
