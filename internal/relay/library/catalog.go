package library

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A catalog has the contents that suit one directory. It never changes.
type catalog struct {
	*directory.Directory
	// volumes has a log's latest contents, and then what is left of earlier ones: the pages that were replaced, and are still here.
	// The door needs those until their successors have reached this relay and its neighbours.
	volumes map[head.LogID][]*almanac.Contents
}

// latest is nil for a log without contents.
func (c *catalog) latest(log head.LogID) *almanac.Contents {
	if volumes := c.volumes[log]; len(volumes) > 0 {
		return volumes[0]
	}
	return nil
}

// open shows the door the latest contents.
func (l *Library) open() *catalog {
	l.opening.Lock()
	defer l.opening.Unlock()
	old, c := l.catalog.Load(), &catalog{l.env.Directory.Get(), map[head.LogID][]*almanac.Contents{}}
	for _, log := range c.Logs().All() {
		latest := l.contents.Of(log.ID())
		if !latest.Suit(log) {
			continue
		}
		latest.Prepare()
		volumes := []*almanac.Contents{latest}
		isReplaced := func(r almanac.Range, p almanac.Page) bool { return !latest.Lists(r, p) && l.shelf.get(p.Digest) != nil }
		for i, earlier := range old.volumes[log.ID()] {
			if earlier == latest || !earlier.Suit(log) {
				continue
			}
			if i == 0 || !hasOnly(earlier, isReplaced) {
				earlier = earlier.Only(isReplaced)
			}
			if earlier != nil {
				earlier.Prepare()
				volumes = append(volumes, earlier)
			}
		}
		c.volumes[log.ID()] = volumes
	}
	l.catalog.Store(c)
	l.aimed.Store(nil)
	return c
}

func hasOnly(c *almanac.Contents, holds func(almanac.Range, almanac.Page) bool) bool {
	return !slices.ContainsFunc(c.Labels, func(l almanac.Label) bool {
		return slices.ContainsFunc(l.Pages, func(p almanac.Page) bool { return !holds(l.Range, p) })
	})
}

// followDirectory spares the door the wait for a round after each edition.
func (l *Library) followDirectory(ctx context.Context) {
	for ctx.Err() == nil {
		changed := l.env.Directory.Changed()
		if l.catalog.Load().Directory != l.env.Directory.Get() {
			l.open()
		}
		clock.SleepOrWake(ctx, time.Hour, changed)
	}
}
