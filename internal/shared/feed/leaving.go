package feed

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Nobody follows a leaving auditor. So each auditor that stays copies its records, and visits it
// for those that come later. The leaver is not ready until all of them say that they have.

// hasTaken says whether an auditor has synced the caller's records, and these blocks.
const hasTaken peer.Method[Vector, bool] = "feed.taken"

const leaverPause = time.Second

// succession is how far the leavers' records have got under one edition.
type succession struct {
	under *directory.Directory
	began time.Time
	// copied has the leavers whose records this auditor has, and takers the auditors that have this leaver's.
	copied, takers sync.Map
}

func (f *Feed) tendSuccession(ctx context.Context) {
	for ctx.Err() == nil {
		changed, d := f.env.Directory.Changed(), f.env.Directory.Get()
		s := &succession{under: d, began: time.Now()}
		f.succession.Store(s)
		partners, tend := d.Leavers(directory.Auditor), f.takeOver
		if d.IsLeaving(f.env.Self) {
			partners, tend = names(d.Auditors()), f.handOver
		}
		current, stop := context.WithCancel(ctx)
		var tending sync.WaitGroup
		for _, name := range partners {
			tending.Go(func() { tend(current, s, name) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		stop()
		tending.Wait()
	}
}

func (f *Feed) takeOver(ctx context.Context, s *succession, leaver string) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, leaverPause) {
		f.visit(ctx, leaver)
		// Not every record has a block.
		if _, copied := s.copied.Load(leaver); copied || !f.ready.isDone() || f.snapshotTurn.Acquire(ctx, 1) != nil {
			continue
		}
		if f.copyRange(ctx, leaver, wholeRange, func([]Key) {}) == nil {
			s.copied.Store(leaver, nil)
		}
		f.snapshotTurn.Release(1)
	}
}

func (f *Feed) serveTaken(_ context.Context, from string, blocks Vector) (bool, error) {
	s := f.succession.Load()
	if s == nil {
		return false, nil
	}
	if _, copied := s.copied.Load(from); !copied || f.Lags() || f.shelf.lacksAny(blocks) {
		return false, nil
	}
	f.disk.WriteSync(&kv.Batch{})
	return true, nil
}

// handOver goes on asking, since a leaver still takes witness calls. The taker has a moment for their blocks.
func (f *Feed) handOver(ctx context.Context, s *succession, taker string) {
	for due, pause := f.ownBlocks(), time.Duration(0); clock.Sleep(ctx, pause); {
		if taken, _ := call(ctx, f, taker, hasTaken, due); taken {
			s.takers.Store(taker, nil)
			due, pause = f.ownBlocks(), overdue
		} else {
			s.takers.Delete(taker)
			pause = leaverPause
		}
	}
}

func (f *Feed) ownBlocks() Vector {
	own := f.shelf.vector(Main, f.signer())
	maps.Copy(own, f.shelf.vector(Unresolved, f.signer()))
	return own
}

// awaited names the auditors that have yet to take this leaver's records.
func (s *succession) awaited() []string {
	return slices.DeleteFunc(names(s.under.Auditors()), func(name string) bool {
		_, has := s.takers.Load(name)
		return has
	})
}

// HandedOver reports whether this auditor stays, or all that stay have its records.
func (f *Feed) HandedOver() bool {
	d, s := f.env.Directory.Get(), f.succession.Load()
	return !d.IsLeaving(f.env.Self) || s != nil && s.under == d && len(d.Auditors()) > 0 && len(s.awaited()) == 0
}

// HandOverProblem says for whom a leaving auditor has long been waiting.
func (f *Feed) HandOverProblem() string {
	s := f.succession.Load()
	if s == nil || !s.under.IsLeaving(f.env.Self) || time.Since(s.began) < uncalledLimit {
		return ""
	}
	if awaited := s.awaited(); len(awaited) > 0 {
		return "these auditors have yet to take its public records: " + strings.Join(first(awaited, 5), ", ")
	}
	return ""
}
