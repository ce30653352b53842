package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

const (
	sweepPause = 5 * time.Second
	// tourTime is how long a node takes to visit all others.
	tourTime      = 200 * time.Second
	maxVisitPause = 2 * time.Second
	// A visit goes on for visitExtension after each entry that the live streams
	// should have brought by then, since that peer may be the only way to it.
	visitExtension = time.Minute
	overdue        = 10 * time.Second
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
	// Owed is the first page from which old entries were left out, if there is one.
	Owed *ListRequest
}

// sweeper reads one peer's feed.
type sweeper struct {
	*Feed
	name string
	progress
	// lastOverdue is when the peer last had an overdue entry that was kept.
	lastOverdue time.Time
	// ungiven counts the keys of the present fetch that the peer listed and did not give.
	ungiven int
	// hurryUntil is when old entries must take the narrow lane, if the list has not ended by then.
	hurryUntil time.Time
}

func (f *Feed) sweeperOf(name string) *sweeper {
	stored, _ := f.disk.Get(tableKey(tableCursors, []byte(name)))
	p, _ := peer.Decode[progress](stored) // Without one the sweep starts over.
	p.Behind = 0
	return &sweeper{Feed: f, name: name, progress: p}
}

func (f *Feed) sweepSteadily(ctx context.Context, name string) {
	s := f.sweeperOf(name)
	s.hurryUntil = time.Now().Add(catchUpLimit)
	for retry := minRetry; ; retry = min(2*retry, maxRetry) {
		err := s.catchUp(ctx)
		f.ready.report(name, err == nil)
		if err == nil || !clock.Sleep(ctx, retry) {
			break
		}
	}
	for ctx.Err() == nil {
		_ = s.sweep(ctx, true) // The next round goes on from the cursor.
		clock.Sleep(ctx, sweepPause)
	}
}

// catchUp fetches what a node needs before it answers anyone.
func (s *sweeper) catchUp(ctx context.Context) error {
	for after := (Key{}); ; {
		page, err := read(ctx, s.Feed, s.name, Vitals, after)
		if err == nil {
			err = s.obtain(ctx, page.Keys)
		}
		if err != nil {
			return err
		}
		if !page.More || len(page.Keys) == 0 {
			break
		}
		after = page.Keys[len(page.Keys)-1]
	}
	if s.options.Thorough {
		return s.sweep(ctx, true)
	}
	recent, err := read(ctx, s.Feed, s.name, List, ListRequest{})
	if err != nil {
		return err
	}
	slices.Reverse(recent.Keys)
	return s.obtain(ctx, recent.Keys)
}

// sweep reads from the cursor to the end.
func (s *sweeper) sweep(ctx context.Context, whole bool) error {
	for {
		request := ListRequest{After: s.Cursor, Whole: whole}
		page, complete, err := s.sweepPage(ctx, request)
		if err != nil {
			return err
		}
		if !complete && s.Owed == nil {
			s.Owed = &request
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

// Sweeps of several peers split missing keys between them. One waits this long
// for another's fetch before it asks its own peer too.
const (
	sharingPause = 50 * time.Millisecond
	sharingLimit = 20
)

// obtain offers the sink every one of keys that this node lacks.
func (s *sweeper) obtain(ctx context.Context, keys []Key) error {
	held := func(key Key) bool { return !s.lacks(key) }
	for waits := 0; ; {
		if keys = slices.DeleteFunc(keys, held); len(keys) == 0 {
			return nil
		}
		var mine []Key
		if mine, keys = s.claim(keys, waits >= sharingLimit); len(mine) == 0 {
			if waits++; !clock.Sleep(ctx, sharingPause) {
				return ctx.Err()
			}
			continue
		}
		err := s.fetchAll(ctx, mine)
		s.release(mine)
		// The wait holds no claim, so other peers can give these keys meanwhile.
		if err == nil {
			err = s.missing.Wait(ctx, s.name, s.ungiven)
		}
		if s.ungiven = 0; err != nil {
			return err
		}
	}
}

func (f *Feed) claim(keys []Key, insist bool) (mine, rest []Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range keys {
		if len(mine) < MaxEntries && (insist || !f.fetching[key]) {
			f.fetching[key] = true
			mine = append(mine, key)
		} else {
			rest = append(rest, key)
		}
	}
	return mine, rest
}

func (f *Feed) release(keys []Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range keys {
		delete(f.fetching, key)
	}
}

func (s *sweeper) fetchAll(ctx context.Context, keys []Key) error {
	for len(keys) > 0 {
		page, err := read(ctx, s.Feed, s.name, Fetch, keys)
		if err != nil {
			return err
		}
		cost := max(len(page.Entries), len(keys))
		if err := errors.Join(s.fetched.Wait(ctx, s.name, cost), s.backlog.WaitN(ctx, len(page.Entries))); err != nil {
			return err
		}
		delivery := Delivery{From: s.name, Entries: page.Entries}
		if s.CaughtUp != 0 {
			delivery.Since = time.Unix(s.CaughtUp, 0)
		}
		if err := s.deliver(delivery); err != nil {
			return err
		}
		if !page.More || len(page.Entries) == 0 {
			s.ungiven += max(len(keys)-len(page.Entries), 0)
		}
		if len(page.Entries) == 0 {
			return nil
		}
		last := page.Entries[len(page.Entries)-1]
		if now := clock.Now(); now.Sub(time.Unix(last.Time, 0)) > overdue && !s.lacks(last.Key) {
			s.lastOverdue = now
		}
		i := slices.Index(keys, last.Key)
		if !page.More || i < 0 {
			break
		}
		keys = keys[i+1:]
	}
	return nil
}

// visitOthers sweeps the peers that are not steady, each in turn, so that any
// path of honest nodes carries every entry.
func (f *Feed) visitOthers(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var visiting sync.Map
	seed := rand.Uint64()
	for ctx.Err() == nil {
		d := f.env.Directory.Get()
		others := slices.Concat(d.After(f.env.Self, directory.Relay), d.After(f.env.Self, directory.Auditor))
		// The same order in every tour keeps the gap between visits at one tour.
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		pause := min(tourTime/time.Duration(len(others)), maxVisitPause)
		for _, node := range others {
			if !clock.Sleep(ctx, pause) {
				return
			}
			if f.isSteady(node.Name) {
				continue
			}
			if _, busy := visiting.LoadOrStore(node.Name, true); !busy {
				running.Go(func() {
					defer visiting.Delete(node.Name)
					f.visit(ctx, node.Name)
				})
			}
		}
	}
}

func (f *Feed) visit(ctx context.Context, name string) {
	s := f.sweeperOf(name)
	if f.ready.isStranded() {
		if s.catchUp(ctx) != nil {
			return
		}
		f.ready.report(name, true)
	}
	if s.CaughtUp == 0 {
		// What is older than this run comes from the steady peers.
		s.CaughtUp = f.started.Unix()
	}
	err := s.sweep(peer.Brief(ctx), false)
	for err == nil && clock.Now().Sub(s.lastOverdue) < visitExtension && clock.Sleep(ctx, sweepPause) {
		err = s.sweep(ctx, false)
	}
}
