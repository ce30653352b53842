package judge

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

// All counters of a period may leave together, and they are removed once the others are ready.

// unreadLeavers names those that answer, and may have marks of periods that this auditor now counts.
func (j *Judge) unreadLeavers() []string {
	d := j.env.Directory.Get()
	if d.IsLeaving(j.env.Self) {
		return nil
	}
	j.mu.Lock()
	unread := slices.DeleteFunc(d.Leavers(directory.Auditor), func(name string) bool { return j.readUnder[name] >= d.Serial() })
	j.mu.Unlock()
	return slices.DeleteFunc(unread, func(name string) bool { return !j.Homes.Up(name) })
}

func (j *Judge) readLeavers(ctx context.Context) {
	for ctx.Err() == nil {
		changed, pause := j.env.Directory.Changed(), time.Hour
		if len(j.env.Directory.Get().Leavers(directory.Auditor)) > 0 {
			pause = time.Second
		}
		var reading sync.WaitGroup
		for _, name := range j.unreadLeavers() {
			reading.Go(func() { j.readLeaver(ctx, name) })
		}
		must.Wait(&reading)
		clock.SleepOrWake(ctx, pause, changed)
	}
}

func (j *Judge) readLeaver(ctx context.Context, name string) {
	var cursor budget.Cursor
	if !j.readCountsAt(ctx, name, &cursor) {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.readUnder[name] = cursor.Edition
}

// mayNeedLeavers reports whether this auditor has cosigned no pollen of a log, and may be unable to once the leavers have gone.
func (j *Judge) mayNeedLeavers(d *directory.Directory, log *head.Log) bool {
	m := j.Mirrors.Of(log.ID())
	if len(d.Leavers(directory.Auditor)) == 0 || d.IsLeaving(j.env.Self) || log.URL == "" || m == nil || m.IsUnbound() || j.Mirrors.IsOffPledge(log.ID()) {
		return false
	}
	return (log.Retired || !m.IsAnswered()) && j.storedVouched(log.ID()).Tree.N == 0
}

// seekLeaversPollen finds out whether there is any head that it could cosign by their word.
func (j *Judge) seekLeaversPollen(ctx context.Context, log *head.Log) {
	d := j.env.Directory.Get()
	if !j.mayNeedLeavers(d, log) || !j.CaughtUp() || !j.Homes.Restored() {
		return
	}
	var none uint64
	if trees := j.polledTrees(log, 0); len(trees) == 0 || j.backedByMost(ctx, backingRequest{Log: log.ID(), Trees: trees, ToCosign: true}) == 0 {
		none = d.Serial()
	}
	j.with(log.ID(), func(docket *docket) { docket.noPollenUnder = none })
}

// HasSucceeded reports whether the leavers can go without ending the pollen of a log that answers no more.
// An auditor that has cosigned a log before succeeds nobody in it, though an earlier release kept no record of the head.
func (j *Judge) HasSucceeded(hasCosigned func(head.LogID) bool) bool {
	d := j.env.Directory.Get()
	return !slices.ContainsFunc(d.Logs().All(), func(log *head.Log) (owes bool) {
		j.with(log.ID(), func(docket *docket) { owes = docket.noPollenUnder != d.Serial() })
		return owes && j.mayNeedLeavers(d, log) && !hasCosigned(log.ID())
	})
}
