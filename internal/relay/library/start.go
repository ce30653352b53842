package library

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// Once a relay has checked its pages, its neighbours get startingTime to say that they have them. They may have started with it.
const startingTime, startingPause = 10 * time.Second, 500 * time.Millisecond

// IsStarting reports whether the pages that were here at the start may not count yet, for want of their check, of the neighbours' word or of pollen.
func (l *Library) IsStarting() bool { return l.isStarting.Load() }

// endStart waits until the pages count, or their time is up.
func (l *Library) endStart(ctx context.Context) {
	defer l.isStarting.Store(false)
	if !l.IsStarting() || l.shelf.awaitChecked(ctx) != nil {
		return
	}
	for until := time.Now().Add(startingTime); ctx.Err() == nil && time.Now().Before(until); clock.Sleep(ctx, startingPause) {
		if l.pagesThatCount() >= len(l.shelf.digests()) {
			return
		}
		l.heartbeat.Ask()
	}
}

// pagesThatCount are those from which the door could answer.
func (l *Library) pagesThatCount() (count int) {
	for log, volumes := range l.catalog.Load().volumes {
		grain, hasPollen := l.Pollen().Of(log)
		m := l.public.Mirrors.Of(log)
		if !hasPollen || m == nil || !volumes[0].IsOn(m) {
			continue
		}
		for _, label := range volumes[0].Labels {
			for _, p := range label.Pages {
				if label.Range.Lo() < grain.Head.Size() && l.heartbeat.HadCopies(heartbeat.PageKey(p.Digest)) {
					count++
				}
			}
		}
	}
	return count
}
