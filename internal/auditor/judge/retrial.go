package judge

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// A verdict holds for one branch. An auditor leaves its branch when it is outvoted, or a pin overrules
// a thief's tip. All that was judged by that branch is then judged again.

// retrial is how far that has come in this run.
type retrial int

const (
	neverLeft retrial = iota
	// voiding: some stored verdicts are still those of the old branch, so none is shown or given.
	voiding
	voided
)

const retrialPause = 2 * time.Second

// retrialKey is stored until a log's copies have been held against its new branch.
func retrialKey(log head.LogID) []byte { return kv.Key(kv.SpaceJudge, []byte("retrial"), log[:]) }

func (j *Judge) owesRetrial(log head.LogID) bool {
	_, owes := j.env.Store.Get(retrialKey(log))
	return owes
}

func (j *Judge) retrialOf(log head.LogID) (state retrial) {
	j.with(log, func(d *docket) { state = d.retrial })
	return state
}

// IsRetrying implements ledger.Judge.
func (j *Judge) IsRetrying(log head.LogID) bool { return j.retrialOf(log) == voiding }

// PolledRival returns the head of a log's last poll, if that is proven to be off the branch. It also
// returns one that is not shown to be on it, if the tip's key is removed: that tip may be a thief's.
// A larger head does not count so, since it only waits for the log's proof.
func (j *Judge) PolledRival(id head.LogID) (rival head.Head, proven bool) {
	m := j.Mirrors.Of(id)
	log, listed := j.env.Directory.Get().Logs().ByID(id)
	j.with(id, func(d *docket) { rival = d.lastPoll })
	if m == nil || !listed || !IsAsked(log) || rival.Size() == 0 || !j.hasBranch(id) || rival.Log() != log {
		return head.Head{}, false
	}
	verdict := j.verdictOn(rival)
	tip, _ := m.Tip()
	proven = verdict == ledger.Conflicting || m.HasDiverged(rival.Tree())
	if !proven && (verdict == ledger.Consistent || j.HasListedTip(id) || rival.Size() > tip.Size()) {
		return head.Head{}, false
	}
	return rival, proven
}

// Leave moves a log's branch to a rival. Retry must follow.
func (j *Judge) Leave(m *mirror.Mirror, to head.Head) {
	var b kv.Batch
	b.Set(retrialKey(to.LogID()), nil)
	j.deciding.Lock()
	j.with(to.LogID(), func(d *docket) { d.retrial, d.confirmed, d.awaitsTip = voiding, confirmation{}, false })
	j.env.Store.Write(&b)
	j.deciding.Unlock()
	m.Leave(to)
}

// Retry judges a log's heads by the branch that Leave has begun. Those below the fork keep their verdicts, if the log links them.
func (j *Judge) Retry(ctx context.Context, m *mirror.Mirror, log head.LogID) {
	linking, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	m.HangAsides(linking)
	j.voidVerdicts(log)
	j.with(log, func(d *docket) { d.retrial = voided })
	j.reopen(log)
}

// resumeRetrials must end before the mirrors run, so that a crash repeats it.
func (j *Judge) resumeRetrials() {
	for _, log := range j.env.Directory.Get().Logs().All() {
		if !j.hasBranch(log.ID()) || j.owesRetrial(log.ID()) {
			j.voidVerdicts(log.ID())
		}
	}
}

// voidVerdicts opens the heads whose verdicts the mirror does not bear out.
func (j *Judge) voidVerdicts(log head.LogID) {
	var stale []feed.Key
	prefix := entry.Prefix(entry.KindHead, log)
	j.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if j.isStale(record) {
			stale = append(stale, record.Key)
		}
		return true
	})
	for _, key := range stale {
		j.voidIfStale(key)
	}
}

func (j *Judge) isStale(record feed.Record) bool {
	verdict := ledger.VerdictOf(record)
	if verdict == ledger.Unresolved || entry.SizeOf(record.Key) == 0 {
		return false
	}
	tree, _ := entry.TreeOf(record.Entry)
	return verdict != j.Check(entry.LogOf(record.Key), tree)
}

// voidIfStale reports whether it has opened the head.
func (j *Judge) voidIfStale(key feed.Key) bool {
	j.deciding.Lock()
	defer j.deciding.Unlock()
	if record, held := j.Feed.Get(key); !held || !j.isStale(record) {
		return false
	}
	var b kv.Batch
	b.Set(retrialKey(entry.LogOf(key)), nil)
	b.Set(openKey(key), nil)
	j.Feed.Unmark(&b, feed.Marks(ledger.Consistent|ledger.Conflicting), key)
	j.with(entry.LogOf(key), func(d *docket) { d.unresolved++ })
	j.doubted.add(key)
	j.noteLinked(key)
	return true
}

// mayClose reports whether a verdict is of the present branch. It may have been on its way since before Leave.
func (j *Judge) mayClose(key feed.Key, verdict ledger.Verdict) bool {
	state := j.retrialOf(entry.LogOf(key))
	if state != voided {
		return state == neverLeft
	}
	record, _ := j.Feed.Get(key)
	tree, _ := entry.TreeOf(record.Entry)
	return verdict == j.verdictAt(key, tree)
}

func (j *Judge) hasBranch(log head.LogID) (begun bool) {
	if m := j.Mirrors.Of(log); m != nil {
		_, begun = m.Tip()
	}
	return begun
}

// retryCopies waits for each new branch, and a few polls more for the old hashes to hang from it.
func (j *Judge) retryCopies(ctx context.Context) {
	for clock.Sleep(ctx, retrialPause) {
		for _, log := range j.env.Directory.Get().Logs().All() {
			if m := j.Mirrors.Of(log.ID()); m != nil && j.owesRetrial(log.ID()) && j.hasBranch(log.ID()) {
				if epoch := m.Epoch(); clock.Sleep(ctx, m.Patience()) && j.publishOffBranch(ctx, log.ID()) {
					j.endRetrial(m, log.ID(), epoch)
				}
			}
		}
	}
}

// endRetrial does nothing if the branch has changed again since an epoch.
func (j *Judge) endRetrial(m *mirror.Mirror, log head.LogID, epoch int) {
	j.deciding.Lock()
	defer j.deciding.Unlock()
	if !j.IsRetrying(log) && m.Epoch() == epoch {
		var b kv.Batch
		b.Delete(retrialKey(log))
		j.env.Store.Write(&b)
	}
}

// publishOffBranch brings out a log's copies that are not shown to be on the branch, and reports whether it has seen them all.
func (j *Judge) publishOffBranch(ctx context.Context, log head.LogID) bool {
	j.publishLastFolded(log)
	j.Homes.Unfold()
	j.Homes.Fold(func(e feed.Entry) bool {
		if entry.LogOf(e.Key) == log && j.VerdictOnCopy(e) != ledger.Consistent {
			if h, _, err := entry.Open(j.env.Directory.Get().Logs(), e); err == nil {
				j.publish(feed.Unresolved, now(h))
			}
		}
		return false
	}, func() bool { return clock.Sleep(ctx, pageRest) })
	return ctx.Err() == nil && j.hasBranch(log)
}
