package judge

import (
	"context"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/entry"
)

// refillLimit keeps an auditor that cannot get ready from holding evidence back.
const refillLimit = 30 * time.Second

// refill is the start of a run, when heads can come back before their evidence and the mirror do.
// Rivals that were paired then would list a known fork again, with the honest head first.
type refill struct {
	began int64
	over  atomic.Bool
}

// mayBeProvenAlready reports whether the refill goes on, and h was public before this run or the evidence of its size is on its way back.
func (j *Judge) mayBeProvenAlready(h head.Head, twins []head.Head) bool {
	if j.refill.over.Load() {
		return false
	}
	for _, twin := range twins {
		if _, pinned := j.Opponent(entry.HeadKey(twin)); pinned && !j.Feed.HasVitals() {
			return true
		}
	}
	record, held := j.Feed.Get(entry.HeadKey(h))
	return held && record.Time < j.refill.began
}

// endRefill pairs the rivals that are still open once the auditor is ready.
func (j *Judge) endRefill(ctx context.Context) {
	for began := time.Now(); time.Since(began) < refillLimit && (!j.CaughtUp() || !j.Homes.Restored()); {
		if !clock.Sleep(ctx, reviewPause) {
			return
		}
	}
	j.refill.over.Store(true)
	for _, log := range j.env.Directory.Get().Logs().All() {
		j.reopen(log.ID())
	}
}
