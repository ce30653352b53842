package editor

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

const (
	// A desk works after these pauses, with and without news.
	shortestPause, longestPause = 2 * time.Second, time.Minute
	// Every sweepPause the editor binds all that waits, and the other auditors make up for any announcement that they have missed.
	sweepPause = 4 * time.Minute
	// askLimit allows for the longest contents.
	askLimit = 3 * almanac.CallLimit
)

// A desk has one log's contents. Only its own goroutine changes those.
type desk struct {
	*Editor
	id        head.LogID
	drafts    drafts
	stirred   clock.Signal
	caughtUp  chan struct{}
	announcer atomic.Pointer[string]
	// These are the quotas of heads that came once, at their home and at the editor.
	toSuggest, toBind *rate.Limiter

	// life is that of the contents while this auditor edits them, and else zero.
	life uint64
	// serial is the largest of any contents that were here.
	serial  uint64
	sweepAt time.Time
	// restsUntil follows a binding that failed.
	restsUntil time.Time
	// Relays have had no room for the sizes up to floor, which are left out until floorEnds.
	floor     int64
	floorEnds time.Time
	// missing has the time at which each page was first found to be nowhere.
	missing map[almanac.Digest]time.Time
}

// A sitting is one turn of a desk, under one directory.
type sitting struct {
	*desk
	directory *directory.Directory
	log       *head.Log
	mirror    *mirror.Mirror
}

func newDesk(e *Editor, log head.LogID) *desk {
	return &desk{
		Editor: e, id: log, caughtUp: make(chan struct{}), stirred: clock.NewSignal(),
		toSuggest: newLoneQuota(), toBind: newLoneQuota(), missing: map[almanac.Digest]time.Time{},
	}
}

func (d *desk) run(ctx context.Context) {
	d.endorse()
	d.catchUp(ctx)
	close(d.caughtUp)
	select {
	case <-d.judge.Feed.Ready():
	case <-ctx.Done():
	}
	d.sweepAt = time.Now().Add(sweepPause - time.Duration(d.id[0])*sweepPause/1024) // Logs take turns.
	var s sitting
	for pause := shortestPause / 2; ctx.Err() == nil; {
		changed := d.env.Directory.Changed()
		if current := d.env.Directory.Get(); current != s.directory {
			s = sitting{desk: d, directory: current}
			s.log, _ = current.Logs().ByID(d.id)
			d.endorse()
		}
		sweeps := !time.Now().Before(d.sweepAt)
		if sweeps {
			d.sweepAt = time.Now().Add(sweepPause)
		}
		s.mirror = d.judge.Mirrors.Of(d.id)
		if s.log != nil && s.mirror != nil {
			s.work(ctx, sweeps)
		}
		if d.life != 0 {
			clock.Sleep(ctx, shortestPause)
		}
		pause = min(2*pause, longestPause)
		select {
		case <-changed:
		case <-d.stirred:
		case <-time.After(min(pause, time.Until(d.sweepAt))):
		case <-ctx.Done():
		}
	}
}

// endorse signs this auditor's copy if followers would refuse it: its editor may have left, or have another key.
func (d *desk) endorse() {
	old := d.contents.Of(d.id)
	if old == nil {
		return
	}
	d.serial = max(d.serial, old.Version.Serial)
	if !old.IsSigned(d.env.Directory.Get()) {
		c := &almanac.Contents{Title: old.Title, Labels: old.Labels}
		c.Editor, c.Version = d.env.Self, almanac.Version{Life: newLife(), Serial: old.Version.Serial + 1}
		c.Sign(d.env.Key)
		d.keep(c)
	}
}

func newLife() uint64 { return rand.Uint64() | 1 }

func (d *desk) keep(c *almanac.Contents) {
	d.serial = max(d.serial, c.Version.Serial)
	d.contents.Put(d.id, c)
}

// catchUp takes the latest contents that any candidate has.
func (d *desk) catchUp(ctx context.Context) {
	for _, name := range candidates(d.env.Directory.Get(), d.id) {
		d.take(ctx, name)
	}
}

// take keeps another node's contents if they are newer, and reports whether it has answered.
func (d *desk) take(ctx context.Context, from string) (answered bool) {
	log, listed := d.env.Directory.Get().Logs().ByID(d.id)
	if !listed || from == d.env.Self {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	news, _, err := d.contents.Ask(ctx, from, []*head.Log{log})
	for _, c := range news {
		if c.Replace(d.contents.Of(d.id), log) {
			d.keep(c)
		}
	}
	return err == nil
}

func (s sitting) work(ctx context.Context, sweeps bool) {
	if from := s.announcer.Swap(nil); from != nil {
		s.take(ctx, *from)
	}
	if editor := s.editorOf(s.id); editor != s.env.Self {
		s.life = 0
		s.drafts.clear()
		if c := s.contents.Of(s.id); c != nil && !c.IsOn(s.mirror) {
			s.catchUp(ctx)
		} else if sweeps && editor != "" {
			s.take(ctx, editor)
		}
		return
	}
	if s.life == 0 || sweeps { // Another may have edited while this one was cut off.
		s.catchUp(ctx)
	}
	if s.life == 0 {
		if !s.askRelays(ctx) {
			return
		}
		s.life = newLife()
	}
	if c := s.contents.Of(s.id); c != nil && (!c.Suit(s.log) || s.judge.Check(s.id, c.End) == ledger.Conflicting) {
		s.contents.Put(s.id, nil)
	}
	if s.link(ctx) {
		s.bindDrafts(ctx, sweeps)
	}
}

// askRelays takes the latest contents of a few relays. It fails if there are none, and too few have said so:
// were the editor to begin anew because auditors have lost their disks, every relay would drop its pages.
func (s sitting) askRelays(ctx context.Context) bool {
	relays, before := s.directory.Relays(), s.contents.Of(s.id)
	wanted := min(home.Copies+s.directory.Sizing().F, len(relays))
	for _, i := range rand.Perm(len(relays))[:min(3*wanted, len(relays))] {
		if wanted > 0 && s.take(peer.Brief(ctx), relays[i].Name) {
			wanted--
		}
	}
	if s.contents.Of(s.id) != before {
		s.announce(ctx)
	}
	return wanted == 0 || s.contents.Of(s.id) != nil
}

// link reports whether the contents are on this auditor's branch. After a lost disk only the log may know.
func (s sitting) link(ctx context.Context) bool {
	c := s.contents.Of(s.id)
	if c == nil || c.IsOn(s.mirror) {
		return true
	}
	s.catchUp(ctx)
	if !c.IsOn(s.mirror) {
		asking, cancel := context.WithTimeout(ctx, longestPause)
		defer cancel()
		if s.mirror.Fetch(asking, c.End) != nil || !c.IsOn(s.mirror) {
			return false
		}
	}
	s.announce(ctx)
	return c == s.contents.Of(s.id)
}

// publish signs new contents. Labels that have changed have no serial yet.
func (s sitting) publish(ctx context.Context, end head.Tree, labels []almanac.Label) {
	if old := s.contents.Of(s.id); old == nil || old.Version.Life != s.life { // Followers must not lay these labels over an earlier run's.
		s.life = newLife()
	}
	// The time makes these newer also than contents that this auditor has never seen.
	serial := max(s.serial+1, uint64(clock.Now().UnixMilli()))
	c := &almanac.Contents{Labels: labels, Title: almanac.Title{
		Log: s.id, Version: almanac.Version{Life: s.life, Serial: serial}, End: end, Keys: almanac.KeysOf(s.log), Editor: s.env.Self,
	}}
	for i := range labels {
		if labels[i].Serial == 0 {
			labels[i].Serial = serial
		}
	}
	c.Sign(s.env.Key)
	s.keep(c)
	s.announce(ctx)
}

func (s sitting) announce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shortestPause)
	defer cancel()
	var calling sync.WaitGroup
	for _, name := range s.judge.Mirrors.OtherAuditors() {
		calling.Go(func() { _, _ = announce.Call(ctx, s.env.Net, name, s.id) }) // The next sweep makes up for a failure.
	}
	calling.Wait()
}
