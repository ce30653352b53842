package judge

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Only blocks say that a head was polled, and a log that has gone dark cannot show that again. So
// the heads that may be pollen stay in blocks that still count, where a new disk finds them.

// renewEvery lets a head miss one turn for being too young.
const renewEvery = feed.Retention / 3

func (j *Judge) renewPolled(ctx context.Context) {
	last, due := j.env.Directory.Get(), time.Now().Add(renewEvery)
	for ctx.Err() == nil {
		changed, d := j.env.Directory.Changed(), j.env.Directory.Get()
		if voided := voidsBlocks(last, d); voided || !time.Now().Before(due) {
			for _, log := range d.Logs().All() {
				j.renewPolledOf(log, voided)
			}
			due = time.Now().Add(renewEvery)
		}
		last = d
		clock.SleepOrWake(ctx, time.Until(due), changed)
	}
}

func (j *Judge) renewPolledOf(log *head.Log, voided bool) {
	entries := slices.DeleteFunc(j.lastSent(log), func(e feed.Entry) bool { return e.Key[0] != entry.KindPolled })
	if len(entries) == 0 {
		return
	}
	age := func(e feed.Entry) time.Duration { return ageOf(feed.Record{Entry: e}) }
	largest, window := entries[len(entries)-1], j.env.Directory.Get().Timing().Window
	if voided || age(largest) >= renewEvery {
		// Others may have folded the older ones.
		j.Feed.Publish(feed.Main, slices.DeleteFunc(entries, func(e feed.Entry) bool { return e.Key != largest.Key && age(e) > window }))
	}
}

// voidsBlocks reports whether some auditor has gone, or its keys have changed.
func voidsBlocks(before, after *directory.Directory) bool {
	return slices.ContainsFunc(before.Authors(), func(was directory.Node) bool {
		return !slices.ContainsFunc(after.Authors(), func(now directory.Node) bool { return now.Key.Equal(was.Key) && now.OldKey.Equal(was.OldKey) })
	})
}
