package feed

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// pollsAtOnce is about how many silent auditors one polls at a time. With more, the polls take turns.
	pollsAtOnce = 80
	// maxRests still has most auditors heard within two holds, which keeps Standing.Age low and the roll fresh.
	maxRests = 2
)

// rests is for how many holds a poll of Main rests after one that brought nothing.
func (f *Feed) rests() int {
	return min((len(f.env.Directory.Get().Auditors())-1)/pollsAtOnce, maxRests)
}

// rest delays the next poll of an auditor that has nothing to say, until it wakes this one.
func (f *Feed) rest(ctx context.Context, l *link, want *Want, page Page) {
	wasQuiet := l.quiet
	l.quiet = false
	switch {
	case want.Lane == Main && want.Spell != page.Spell:
		want.Spell = page.Spell
		l.woken[Unresolved].Raise()
	case len(page.Blocks) > 0 || page.More:
	case want.Lane == Main:
		rests := f.rests()
		if l.quiet = true; !wasQuiet {
			rests = rand.N(rests + 1) // Polls that began together must not rest together.
		}
		l.woken[Main].Wait(ctx, time.Duration(rests)*holdTime)
	case page.SpellOver:
		l.woken[Unresolved].Wait(ctx, time.Hour)
	}
}

// keepAwake tells the other auditors, whose polls of a lane may be resting, of this one's start and its news.
// A call that is lost costs at most the rest. A woken poll is held for minHold, so calls need be no closer.
func (f *Feed) keepAwake(ctx context.Context, lane Lane) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		news := f.shelf.ownMainNews()
		if lane == Unresolved {
			_, _, news = f.spells.latest()
		}
		if f.rests() > 0 {
			for _, name := range SteadyPeers(f.env.Directory.Get(), f.env.Self) {
				calls.Go(func() { _, _ = call(ctx, f, name, Wake, lane) })
			}
		}
		clock.Sleep(ctx, minHold)
		clock.SleepOrWake(ctx, time.Hour, news)
	}
}

func (f *Feed) serveWake(_ context.Context, from string, lane Lane) (struct{}, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if l := f.links[from]; l != nil && lane < lanes {
		l.woken[lane].Raise()
	}
	return struct{}{}, nil
}
