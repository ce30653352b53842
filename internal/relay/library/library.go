// Package library is a relay's part of the almanac. It keeps the pages that editors have asked it to (promises.go),
// fetches those that will pay for themselves (stock.go), and finds heads in them for the door (recall.go),
// which spares them the road while their other holders are there (copies.go).
//
// The door only reads. All that the library learns of clients is how many have come.
package library

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const (
	// A relay asks for news after busyHandIns clients, but within these pauses.
	shortestPause, longestPause = 2 * time.Second, 2 * time.Minute
	busyHandIns                 = 256
	// A round is followed by a rest of restShare times its computing, so that long contents take no more of a core than short ones.
	// Soon after a start the rest is shorter, since the door waits for the first contents.
	restShare = 500
)

// Library is one relay's pages.
type Library struct {
	env      host.Env
	public   *ledger.Ledger
	volumes  *almanac.Set
	shelf    *shelf
	shares   *peer.Shares
	recalled prometheus.Counter

	catalog  atomic.Pointer[catalog]
	handIns  atomic.Int64
	stirred  clock.Signal
	restored atomic.Bool
	lacking  atomic.Bool
}

// A catalog has the volumes that suit one directory.
type catalog struct {
	*directory.Directory
	volumes map[head.LogID]almanac.Volume
	place   int // of this relay; negative if it is not listed
}

// New answers other nodes, once Run has read the disk.
func New(env host.Env, public *ledger.Ledger) *Library {
	l := &Library{
		env: env, public: public, volumes: almanac.NewSet(env, public.Mirrors), shelf: newShelf(env, public.Feed.Heartbeat),
		shares: peer.NewShares(servedRate, 2*almanac.MaxPage), stirred: clock.NewSignal(),
	}
	l.catalog.Store(&catalog{})
	public.Feed.LackPagesUntil(time.Now().Add(almanac.Term)) // Any disk may be new.
	metrics := promauto.With(env.Metrics)
	l.recalled = metrics.NewCounter(prometheus.CounterOpts{Name: "treepollen_almanac_heads_total", Help: "Heads from clients that were found in the almanac."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "treepollen_almanac_bytes", Help: "The size of this relay's pages of the almanac."},
		func() float64 { return float64(l.shelf.size()) })
	l.volumes.ServeNeighbours()
	almanac.Keep.Handle(env.ForAuditors(), l.serveKeep)
	almanac.Get.Handle(env.Mux, l.serveGet)
	almanac.Quote.Handle(env.ForAuditors(), l.serveQuote)
	return l
}

// NoteHandIn counts a client.
func (l *Library) NoteHandIn() {
	if l.handIns.Add(1)%busyHandIns == 0 {
		l.stirred.Raise()
	}
}

// Restored reports whether the relay has the pages that others count on it for, or no other holder has them.
func (l *Library) Restored() bool { return l.restored.Load() }

// Problem says why the relay is not restored, once it has tried.
func (l *Library) Problem() string {
	if l.Restored() || !l.lacking.Load() {
		return ""
	}
	return "pages of the almanac that this relay has promised are missing: their other holders do not answer, or this disk has no room"
}

// Run follows the contents and tends the pages until ctx ends.
func (l *Library) Run(ctx context.Context) {
	l.shelf.load()
	select {
	case <-l.public.Feed.Ready():
	case <-ctx.Done():
	}
	s, started := newStock(l), time.Now()
	for pause := shortestPause; ctx.Err() == nil; {
		changed := l.env.Directory.Changed()
		current := l.follow(ctx)
		began := time.Now()
		c, suits := l.open()
		s.plan(c)
		rest := max(shortestPause, min(restShare*time.Since(began), longestPause/4, time.Since(started)/4))
		s.scrub()
		var heard []almanac.Volume
		if !l.Restored() {
			clear(s.shunned)
			heard = l.askNeighbours(ctx, c.Directory, current)
		}
		whole, missing := s.restore(ctx, c, heard)
		l.lacking.Store(!whole)
		auditors, _ := l.public.Feed.Upstream()
		// After a lease, nobody counts on a promise that this run has not made.
		if whole && (current || len(auditors) == 0 || pause == longestPause) || time.Since(started) > almanac.Lease {
			l.restored.Store(true)
		}
		s.tellLack(missing)
		if s.fill(ctx, c, time.Now().Add(rest)) {
			continue
		}
		if pause = min(2*pause, longestPause); current && suits && whole && len(c.volumes) == len(c.Logs().All()) {
			pause = longestPause
		}
		var returned clock.Signal
		if len(c.volumes) > 0 { // A holder that is back has the pages of its own contents, which may be newer.
			returned = l.public.Feed.Returned()
		}
		select {
		case <-returned:
		case <-changed:
			pause = shortestPause / 2
		case <-l.stirred:
		case <-time.After(pause):
		case <-ctx.Done():
		}
		clock.SleepOrWake(ctx, time.Until(began.Add(rest)), changed)
	}
}

// follow takes the volumes of the first auditor that answers. Only an auditor's word on a lease is good.
func (l *Library) follow(ctx context.Context) bool {
	auditors, _ := l.public.Feed.Upstream()
	for _, name := range auditors {
		for range len(l.env.Directory.Get().Logs().All()) + 1 {
			volumes, more, err := l.volumes.Ask(ctx, name, l.env.Directory.Get().Logs().All())
			for _, v := range volumes {
				l.adopt(v)
			}
			if err != nil {
				break
			} else if !more {
				return true
			}
		}
	}
	return false
}

// adopt has the mirror keep the tree at which a volume ends.
func (l *Library) adopt(v almanac.Volume) {
	old, m := l.volumes.Of(v.Log), l.public.Mirrors.Of(v.Log)
	if m == nil || old.IsLeased() && !v.IsLeased() {
		return
	}
	m.Keep(v.End.N)
	l.volumes.Put(v.Log, v)
	if old.Contents == nil || old.End.N == v.End.N {
		return
	}
	prefix, isPublic := entry.SizePrefix(entry.KindHead, v.Log, old.End.N), false
	l.public.Feed.Scan(prefix, kv.End(prefix), func(feed.Record) bool {
		isPublic = true
		return false
	})
	if !isPublic {
		m.Forget(old.End.N)
	}
}

// open shows the door the volumes that suit the directory, and reports whether all do, and are on the branch.
func (l *Library) open() (c *catalog, all bool) {
	d := l.env.Directory.Get()
	place := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.Name == l.env.Self })
	c, all = &catalog{d, map[head.LogID]almanac.Volume{}, place}, true
	roster := almanac.RosterOf(c.Directory)
	for _, log := range c.Logs().All() {
		if v := l.volumes.Of(log.ID()); v.IsLeased() && v.Roster == roster && v.HasKeysOf(log) {
			v.Prepare()
			m := l.public.Mirrors.Of(log.ID())
			c.volumes[log.ID()], all = v, all && m != nil && v.IsOn(m)
		} else if v.Contents != nil {
			all = false
		}
	}
	l.catalog.Store(c)
	return c, all
}
