package feed

import (
	"context"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// pollsAtOnce is about how many silent auditors one polls at a time. With more, the polls take turns.
	pollsAtOnce = 16
	// maxRests still has most auditors heard within two holds, which keeps Standing.Age low and the roll fresh.
	maxRests = 2
)

// rests is for how many holds a poll of Main rests after one that brought nothing.
func (f *Feed) rests() int {
	return min((len(f.env.Directory.Get().Auditors())-1)/pollsAtOnce, maxRests)
}

// rest delays the next poll of an auditor, which tells this one of its news meanwhile.
func (f *Feed) rest(ctx context.Context, l *link, want *Want, page Page) {
	inTurn := l.inTurn
	l.inTurn = false
	switch {
	case want.Lane == Main && want.Spell != page.Spell:
		want.Spell = page.Spell
		l.woken[Unresolved].Raise()
	case page.More:
	case want.Lane == Main && f.rests() > 0 && page.Standing.Ready && !f.searching():
		rests := f.rests()
		if !inTurn {
			rests = rand.N(rests + 1) // Polls that began together must not rest together.
		}
		end := time.Now().Add(time.Duration(rests) * holdTime)
		l.woken[Main].Wait(ctx, time.Until(end))
		l.inTurn = !time.Now().Before(end)
	case want.Lane == Unresolved && len(page.Blocks) == 0 && page.SpellOver:
		l.woken[Unresolved].Wait(ctx, time.Hour)
	}
}

// tell brings an auditor, whose poll of a lane may be resting, this one's start and its news.
func (f *Feed) tell(ctx context.Context, name string, lane Lane) {
	told, next := f.shelf.vector(Main, f.signer()), News{Lane: lane}
	for ctx.Err() == nil {
		_, _, news := f.spells.latest()
		f.insist(ctx, name, next)
		if lane == Unresolved {
			awaitNews(ctx, news)
			continue
		}
		if lack := f.shelf.lackOf(told, Main, f.signer()); len(lack.keys) == 0 {
			awaitNews(ctx, lack.news)
		}
		have := f.shelf.vector(Main, f.signer())
		if next = (News{}); f.rests() > 0 {
			if page := f.shelf.pageFor(told, Main, f.signer()); !page.More {
				next = News{Serial: f.env.Directory.Get().Serial(), Blocks: page.Blocks}
			}
		}
		told = have
	}
}

func awaitNews(ctx context.Context, news <-chan struct{}) {
	select {
	case <-news:
	case <-ctx.Done():
	}
}

// insist repeats a call until it has arrived, or the rest that it would end is over.
func (f *Feed) insist(ctx context.Context, name string, news News) {
	end := time.Now().Add(time.Duration(f.rests()) * holdTime)
	for pause := minRetry; time.Now().Before(end); pause = min(2*pause, maxRetry) {
		if _, err := call(ctx, f, name, Wake, news); err == nil || !clock.Sleep(ctx, pause) {
			return
		}
	}
}

func (f *Feed) serveWake(ctx context.Context, from string, news News) (none struct{}, err error) {
	f.mu.Lock()
	l := f.links[from]
	f.mu.Unlock()
	switch {
	case l == nil || news.Lane >= lanes:
	case len(news.Blocks) > 0 && news.Serial == f.env.Directory.Get().Serial():
		return f.serveGive(ctx, from, Gift{Blocks: news.Blocks})
	default:
		l.woken[news.Lane].Raise()
	}
	return none, nil
}

// endRests needs f.mu.
func (f *Feed) endRests() {
	for _, l := range f.links {
		l.woken[Main].Raise()
	}
}
