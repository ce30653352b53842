package editor

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

const (
	// A desk works after these pauses, with and without news.
	shortestPause, longestPause = 2 * time.Second, time.Minute
	renewalPause                = almanac.Lease / 3
	// A holder that has been silent for lostAfter is taken for lost.
	lostAfter = 15 * time.Second
)

// A desk has one log's volume. Only its own goroutine changes that.
type desk struct {
	*Editor
	id        head.LogID
	drafts    drafts
	stirred   clock.Signal
	caughtUp  chan struct{}
	announcer atomic.Pointer[string]

	// life is that of the contents while this auditor edits them, and else zero.
	life               uint64
	renewAt, renewedAt time.Time
	// restsUntil follows a binding that failed.
	restsUntil time.Time
	// troubled is since when some page has not counted, and unplaced has that time for each.
	troubled time.Time
	unplaced map[almanac.Digest]time.Time
	shunned  map[string]time.Time
}

// A sitting is one turn of a desk, under one directory.
type sitting struct {
	*desk
	directory *directory.Directory
	log       *head.Log
	mirror    *mirror.Mirror
}

func newDesk(e *Editor, log head.LogID) *desk {
	return &desk{Editor: e, id: log, caughtUp: make(chan struct{}), stirred: clock.NewSignal(), shunned: map[string]time.Time{}}
}

func (d *desk) run(ctx context.Context) {
	d.volumes.Put(d.id, almanac.Volume{Contents: load(d.env.Store, d.id)})
	d.catchUp(ctx)
	close(d.caughtUp)
	select {
	case <-d.judge.Feed.Ready():
	case <-ctx.Done():
	}
	for pause := shortestPause / 2; ctx.Err() == nil; {
		changed, s := d.env.Directory.Changed(), sitting{desk: d, directory: d.env.Directory.Get(), mirror: d.judge.Mirrors.Of(d.id)}
		var listed bool
		if s.log, listed = s.directory.Logs().ByID(d.id); listed && s.mirror != nil {
			s.work(ctx)
		}
		pause = min(2*pause, longestPause)
		wait := pause
		if d.life != 0 && listed {
			if clock.Sleep(ctx, shortestPause); d.volumes.Of(d.id).Contents != nil {
				wait = min(wait, time.Until(d.renewAt), lostAfter)
			}
		}
		select {
		case <-changed:
		case <-d.stirred:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// catchUp takes the latest contents that any candidate has.
func (d *desk) catchUp(ctx context.Context) {
	for _, name := range candidates(d.env.Directory.Get(), d.id) {
		d.take(ctx, name, func(own, other almanac.Volume) bool {
			return own.Contents == nil || other.Until.After(own.Until) && (other.IsLeased() || other.Version.Serial > own.Version.Serial)
		})
	}
}

func (d *desk) take(ctx context.Context, from string, isBetter func(own, other almanac.Volume) bool) {
	log, listed := d.env.Directory.Get().Logs().ByID(d.id)
	if !listed || from == d.env.Self {
		return
	}
	volumes, _, _ := d.volumes.Ask(ctx, from, []*head.Log{log}) // The next renewal makes up for a failure.
	for _, v := range volumes {
		if v.Log == d.id && isBetter(d.volumes.Of(d.id), v) {
			d.keep(v)
		}
	}
}

func (d *desk) keep(v almanac.Volume) {
	save(d.env.Store, d.id, d.volumes.Of(d.id).Contents, v.Contents)
	d.volumes.Put(d.id, v)
}

func (s sitting) work(ctx context.Context) {
	from := s.announcer.Swap(nil)
	if s.editorOf(s.id) != s.env.Self {
		s.life = 0
		s.drafts.clear()
		if from != nil {
			s.take(ctx, *from, func(_, other almanac.Volume) bool { return other.IsLeased() })
		} else if v := s.volumes.Of(s.id); v.Contents != nil && (!v.IsLeased() || !v.IsOn(s.mirror)) {
			s.catchUp(ctx)
		}
		return
	}
	if s.life == 0 {
		s.catchUp(ctx)
		s.life, s.renewAt = rand.Uint64()|1, time.Time{}
	}
	if c := s.volumes.Of(s.id).Contents; c != nil && (!c.HasKeysOf(s.log) || s.judge.Check(s.id, c.End) == ledger.Conflicting) {
		s.keep(almanac.Volume{})
	} else if c != nil && (!time.Now().Before(s.renewAt) || c.Roster != almanac.RosterOf(s.directory) || s.hasLostHolders(c)) {
		s.renew(ctx, c)
	}
	if s.link(ctx) {
		s.bindDrafts(ctx)
	}
}

// hasLostHolders reports whether more holders have fallen silent than a page has to spare. In a large network
// an auditor hears only some relays, but enough of them to notice a zone.
func (s sitting) hasLostHolders(c *almanac.Contents) bool {
	lost, isNews := map[uint16]bool{}, false
	for place, relay := range s.directory.Relays() {
		if down := s.judge.Homes.DownFor(relay.Name); down >= lostAfter {
			lost[uint16(place)], isNews = true, isNews || down < time.Since(s.renewedAt)
		}
	}
	return isNews && len(lost) > s.directory.Sizing().F && slices.ContainsFunc(c.Labels, func(l almanac.Label) bool {
		return slices.ContainsFunc(l.Holders, func(place uint16) bool { return lost[place] })
	})
}

// link reports whether the contents are on this auditor's branch. After a lost disk only the log may know.
func (s sitting) link(ctx context.Context) bool {
	c := s.volumes.Of(s.id).Contents
	if c == nil || c.IsOn(s.mirror) {
		return true
	}
	if s.catchUp(ctx); !c.IsOn(s.mirror) {
		asking, cancel := context.WithTimeout(ctx, longestPause)
		defer cancel()
		if s.mirror.Fetch(asking, c.End) != nil || !c.IsOn(s.mirror) {
			return false
		}
	}
	s.announce(ctx)
	return c == s.volumes.Of(s.id).Contents
}

// renew asks again for every promise, and so replaces the holders that are gone. A page that has not counted for a whole lease is given up.
func (s sitting) renew(ctx context.Context, c *almanac.Contents) {
	began, labels := time.Now(), slices.Clone(c.Labels)
	s.renewedAt = began
	var errands []*errand
	for i := range slices.Backward(labels) {
		if labels[i].Heads > 0 {
			errands = append(errands, &errand{label: &labels[i]})
		}
	}
	s.place(ctx, errands, rand.Uint64()|1)
	unplaced, isCutOff := map[almanac.Digest]time.Time{}, s.isCutOff(errands, began)
	for _, e := range errands {
		since, before := s.unplaced[e.label.Digest]
		switch {
		case e.label.Counts():
		case !before || isCutOff:
			unplaced[e.label.Digest] = began
		case began.Sub(since) < almanac.Lease:
			unplaced[e.label.Digest] = since
		default:
			*e.label = almanac.Label{Range: e.label.Range, Hash: e.label.Hash}
		}
	}
	if len(s.unplaced) == 0 || len(unplaced) < len(s.unplaced) {
		s.troubled = began
	} else if isCutOff && began.Sub(s.troubled) > longestPause {
		s.troubled = began.Add(-longestPause)
	}
	if s.unplaced, s.renewAt = unplaced, began.Add(renewalPause); len(unplaced) > 0 {
		s.renewAt = time.Now().Add(min(time.Since(s.troubled)+shortestPause, renewalPause))
	}
	s.publish(ctx, c.End, labels, began.Add(almanac.Lease))
}

// publish signs new contents. Labels that have changed have no serial yet.
func (s sitting) publish(ctx context.Context, end head.Tree, labels []almanac.Label, until time.Time) {
	old := s.volumes.Of(s.id).Contents
	if old == nil || old.Version.Life != s.life { // Followers must not lay these labels over an earlier run's.
		s.life = rand.Uint64() | 1
	}
	c := &almanac.Contents{Labels: labels, Title: almanac.Title{
		Log: s.id, Version: almanac.Version{Life: s.life, Serial: 1}, End: end,
		Keys: almanac.KeysOf(s.log), Roster: almanac.RosterOf(s.directory), Editor: s.env.Self,
	}}
	if old != nil {
		c.Version.Serial += old.Version.Serial
	}
	for i := range labels {
		if labels[i].Serial == 0 {
			labels[i].Serial = c.Version.Serial
		}
	}
	c.Sign(s.env.Key)
	s.keep(almanac.Volume{Contents: c, Until: until})
	s.announce(ctx)
}

func (s sitting) announce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shortestPause)
	defer cancel()
	var calling sync.WaitGroup
	for _, name := range s.judge.Mirrors.OtherAuditors() {
		calling.Go(func() { _, _ = announce.Call(ctx, s.env.Net, name, s.id) }) // The next renewal makes up for a failure.
	}
	calling.Wait()
}
