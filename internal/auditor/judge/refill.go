package judge

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// refillLimit keeps an auditor that cannot get ready from holding evidence back.
const refillLimit = 30 * time.Second

// recoverLimit keeps a stalled home from holding up a look-up.
const recoverLimit = 2 * callLimit

// refill is the start of a run, when heads can come back before their evidence and the mirror do.
// Rivals that were paired then would list a known fork again, with the honest head first.
type refill struct {
	began int64
	// ended is zero while it goes on.
	ended atomic.Int64
	// heldBack is set once a head has waited for the end, and paired once all such heads have had their turn.
	heldBack, paired atomic.Bool
}

// Refilled reports whether no head waits for its evidence to be made again.
func (j *Judge) Refilled() bool { return !j.refill.heldBack.Load() || j.refill.paired.Load() }

// mayBeProvenAlready reports whether the refill goes on, and h was public before this run or the evidence of its size is on its way back.
func (j *Judge) mayBeProvenAlready(h head.Head, twins []head.Head) bool {
	if j.refill.ended.Load() != 0 {
		return false
	}
	record, held := j.Feed.Get(entry.HeadKey(h))
	waits := held && record.Time < j.refill.began || !j.Feed.HasVitals() && slices.ContainsFunc(twins, func(twin head.Head) bool {
		_, pinned := j.Opponent(entry.HeadKey(twin))
		return pinned
	})
	if waits {
		j.refill.heldBack.Store(true)
	}
	return waits
}

// endRefill pairs the rivals that are still open once the auditor is ready.
func (j *Judge) endRefill(ctx context.Context) {
	for began := time.Now(); time.Since(began) < refillLimit && (!j.CaughtUp() || !j.Homes.Restored()); {
		if !clock.Sleep(ctx, reviewPause) {
			return
		}
	}
	j.refill.ended.Store(clock.Now().Unix())
	j.Mirrors.NoteRefilled()
	for _, log := range j.env.Directory.Get().Logs().All() {
		j.reopen(log.ID())
	}
	j.refill.paired.Store(true)
}

// RecoverVerdict asks the homes about a size whose head has come back without its verdict. Only they
// take its hashes onto a new disk, and a look-up cannot wait until the review gets there.
func (j *Judge) RecoverVerdict(ctx context.Context, log head.LogID, size int64) {
	ended := j.refill.ended.Load()
	var open feed.Key
	j.firstOfSize(log, size, func(record feed.Record, _ head.Hash) bool {
		if ledger.VerdictOf(record) == ledger.Unresolved && (ended == 0 || record.Time <= ended) {
			open = record.Key
		}
		return open == feed.Key{}
	})
	if open == (feed.Key{}) {
		return
	}
	if h, ok := j.Lookup(open); ok {
		ctx, cancel := context.WithTimeout(ctx, recoverLimit)
		defer cancel()
		j.askHomes(ctx, h)
	}
}
