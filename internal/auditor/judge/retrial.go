package judge

import (
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// A verdict holds for one branch. An auditor's mirror leaves its branch only as it loads, for example
// when a pin overrules a thief's tip. All that was judged by that branch is then judged again.

// retrialKey is stored until a log's copies have been held against its new branch.
func retrialKey(log head.LogID) []byte { return kv.Key(kv.SpaceJudge, []byte("retrial"), log[:]) }

// voidVerdicts opens the heads of each log that has no branch. It must end before the mirrors run, so that a crash repeats it.
func (j *Judge) voidVerdicts() {
	for _, log := range j.env.Directory.Get().Logs().All() {
		if j.hasBranch(log.ID()) {
			continue
		}
		var closed []feed.Key
		prefix := entry.Prefix(entry.KindHead, log.ID())
		j.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
			if ledger.VerdictOf(record) != ledger.Unresolved && entry.SizeOf(record.Key) > 0 {
				closed = append(closed, record.Key)
			}
			return true
		})
		for _, key := range closed {
			var b kv.Batch
			b.Set(retrialKey(log.ID()), nil)
			b.Set(openKey(key), nil)
			j.Feed.Unmark(&b, feed.Marks(ledger.Consistent|ledger.Conflicting), key)
		}
	}
}

func (j *Judge) hasBranch(log head.LogID) (begun bool) {
	if m := j.Mirrors.Of(log); m != nil {
		_, begun = m.Tip()
	}
	return begun
}

// retryCopies waits for each new branch, and a few polls more for the old hashes to hang from it.
func (j *Judge) retryCopies(ctx context.Context) {
	var owed []head.LogID
	for _, log := range j.env.Directory.Get().Known().All() {
		if _, is := j.env.Store.Get(retrialKey(log.ID())); is {
			owed = append(owed, log.ID())
		}
	}
	for len(owed) > 0 && clock.Sleep(ctx, chorePause) {
		owed = slices.DeleteFunc(owed, func(log head.LogID) bool {
			m := j.Mirrors.Of(log)
			return m != nil && j.hasBranch(log) && clock.Sleep(ctx, m.Patience()) && j.publishOffBranch(ctx, log)
		})
	}
}

// publishOffBranch brings out a log's copies that are not shown to be on the branch, and reports whether it has seen them all.
func (j *Judge) publishOffBranch(ctx context.Context, log head.LogID) bool {
	j.Homes.Fold(func(e feed.Entry) bool {
		if entry.LogOf(e.Key) == log && j.VerdictOnCopy(e) != ledger.Consistent {
			if h, _, err := entry.Open(j.env.Directory.Get().Logs(), e); err == nil {
				j.publish(feed.Unresolved, now(h))
			}
		}
		return false
	}, func() bool { return clock.Sleep(ctx, pageRest) })
	if ctx.Err() != nil || !j.hasBranch(log) {
		return false
	}
	var b kv.Batch
	b.Delete(retrialKey(log))
	j.env.Store.Write(&b)
	return true
}
