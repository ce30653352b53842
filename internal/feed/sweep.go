package feed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

const (
	sweepPause = 5 * time.Second
	// restingSweepPause applies while a steady peer's stream brings its whole feed.
	restingSweepPause = time.Minute
	// catchUpLimit ends the time in which a peer may send old entries freely,
	// even if its list never ends.
	catchUpLimit = time.Hour
)

// progress is how far this node has swept a peer's feed.
type progress struct {
	_      struct{} `cbor:",toarray"`
	Cursor Cursor
	// CaughtUp is when the sweep last reached the end, and Behind when it first
	// got a page after that. Both are Unix seconds, or zero.
	CaughtUp, Behind int64
	Owed             *debt
}

// sweeper reads one peer's feed.
type sweeper struct {
	*Feed
	name string
	role directory.Role
	progress
	// lastOverdue is when the peer last had an overdue entry that was kept.
	lastOverdue time.Time
	// wanted and theirs are the Wanted and the keys of the last page of a visit.
	wanted *Cursor
	theirs peerKeys
	// ungiven counts the keys of the present fetch that the peer listed and did not give.
	ungiven int
	// hurryUntil is when old entries must take the narrow lane, if the list has not ended by then.
	hurryUntil time.Time
	pacer      clock.Pacer
}

func (f *Feed) sweeperOf(name string) *sweeper {
	stored, _ := f.disk.Get(tableKey(tableCursors, []byte(name)))
	p, err := peer.Decode[progress](stored)
	if err != nil {
		p = progress{} // The sweep starts over.
	}
	p.Behind = 0
	node, _ := f.env.Directory.Get().Node(name)
	return &sweeper{Feed: f, name: name, role: cmp.Or(node.Role, directory.Relay), progress: p}
}

func (f *Feed) sweepSteadily(ctx context.Context, name string, missed clock.Signal) {
	s := f.sweeperOf(name)
	s.hurryUntil = time.Now().Add(catchUpLimit)
	for retry := minRetry; ; retry = min(2*retry, maxRetry) {
		got := s.catchUp(ctx)
		if f.ready.report(name, got); got == served || got == servedBlank && f.ready.isDone() || !clock.Sleep(ctx, retry) {
			break
		}
	}
	for ctx.Err() == nil {
		err := s.sweep(ctx, true) // The next round goes on from the cursor.
		if clock.Sleep(ctx, sweepPause); err == nil && s.Owed == nil {
			clock.SleepOrWake(ctx, restingSweepPause-sweepPause, missed)
		}
	}
}

// catchUp fetches what a node needs before it answers anyone.
func (s *sweeper) catchUp(ctx context.Context) outcome {
	got := served
	for after := (Key{}); ; {
		page, err := read(ctx, s.Feed, s.name, Vitals, after)
		if err != nil || s.obtain(ctx, page.Keys) != nil {
			return failed
		}
		if page.Blank {
			got = servedBlank
		}
		if !page.More || len(page.Keys) == 0 {
			break
		}
		after = page.Keys[len(page.Keys)-1]
	}
	if s.fetchRecent(ctx) != nil {
		return failed
	}
	return got
}

func (s *sweeper) fetchRecent(ctx context.Context) error {
	if s.options.Thorough {
		return s.sweep(ctx, true)
	}
	recent, err := read(ctx, s.Feed, s.name, List, ListRequest{})
	if err != nil {
		return err
	}
	// A running relay is in no hurry for old entries either, and a replay can fill the page with them.
	// To a blank disk, even the last hour's heads are old.
	if !s.isBlank() {
		recent.Keys = slices.DeleteFunc(recent.Keys, s.isOld)
	}
	slices.Reverse(recent.Keys)
	return s.obtain(ctx, recent.Keys)
}

// sweep reads from the cursor to the end.
func (s *sweeper) sweep(ctx context.Context, whole bool) error {
	for {
		page, err := s.sweepPage(ctx, ListRequest{After: s.Cursor, Whole: whole})
		if err != nil {
			return err
		}
		if s.advance(page); !page.More {
			err := s.collectOwed(ctx)
			s.hurryUntil = time.Time{}
			return err
		}
		if !clock.Sleep(ctx, streamPause) {
			return ctx.Err()
		}
	}
}

// advance stores the cursor. The write follows those of the page's entries, so
// a crash cannot keep it and lose them.
func (s *sweeper) advance(page Page) {
	now := clock.Now().Unix()
	if s.Behind == 0 {
		s.Behind = now
	}
	if !page.More && s.Owed == nil || now-s.Behind > int64(catchUpLimit.Seconds()) {
		s.CaughtUp, s.Behind = now, 0
	}
	if s.Cursor != page.Next {
		s.Cursor = page.Next
		s.save()
	}
}

func (s *sweeper) save() {
	var b kv.Batch
	b.Set(tableKey(tableCursors, []byte(s.name)), peer.Encode(s.progress))
	s.disk.Write(&b)
}
