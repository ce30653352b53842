package judge

import (
	"context"
	"slices"
	"sync"
	"time"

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
	var cursor marksCursor
	if !j.readCountsAt(ctx, name, &cursor) {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.readUnder[name] = cursor.Edition
}
