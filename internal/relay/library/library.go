// Package library is a relay's part of the almanac. It follows each log's contents (follow.go), chooses the pages that fit
// its room (stock.go), fetches them from other relays (fetch.go), and finds heads in them for the door (recall.go).
// The heartbeat tells its neighbours of each page that is on the disk and intact (shelf.go, scrub.go).
//
// The door only reads. All that the library learns of clients is whether many come.
package library

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const (
	// The pause between rounds grows from shortestPause after a start.
	shortestPause, longestPause = 2 * time.Second, time.Minute
	// A round is followed by a rest of restShare times its computing, so that long contents take no more of a core than short ones.
	restShare = 500
)

// pauses has the longest for each load of this relay or a neighbour.
var pauses = [...]time.Duration{heartbeat.Quiet: longestPause, heartbeat.Active: 16 * time.Second, heartbeat.Busy: 4 * time.Second}

// Library is one relay's pages.
type Library struct {
	// Pollen gives the relay's. It must be set before Run.
	Pollen func() *intake.Pollen

	env       host.Env
	public    *ledger.Ledger
	heartbeat *heartbeat.Heartbeat
	contents  *almanac.Set
	shelf     *shelf
	shares    *peer.Shares
	recalled  prometheus.Counter

	// opening orders the changes of catalog.
	opening sync.Mutex
	catalog atomic.Pointer[catalog]
	floors  atomic.Pointer[floors]
	// aimed is the pollen at which the catalog's contents are aimed.
	aimed atomic.Pointer[intake.Pollen]

	// hasGift is set by a page that the next contents should list.
	hasGift    atomic.Bool
	restored   atomic.Bool
	isStarting atomic.Bool
	problem    atomic.Pointer[string]
}

// New reads the contents and the pages' headers, so that the first hand-in finds its heads.
func New(env host.Env, public *ledger.Ledger) *Library {
	l := &Library{
		env: env, public: public, heartbeat: public.Feed.Heartbeat, contents: almanac.NewSet(env, public.Mirrors),
		shelf: newShelf(env, public.Feed.Heartbeat), shares: peer.NewShares(servedRate, 2*almanac.MaxPage),
	}
	l.catalog.Store(&catalog{})
	l.floors.Store(&floors{})
	l.problem.Store(new(""))
	metrics := promauto.With(env.Metrics)
	l.recalled = metrics.NewCounter(prometheus.CounterOpts{Name: "treepollen_almanac_heads_total", Help: "Heads from clients that were found in the almanac."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "treepollen_almanac_bytes", Help: "The size of this relay's pages of the almanac."},
		func() float64 { return float64(l.shelf.size()) })
	l.shelf.load()
	l.shelf.survey()
	l.open()
	l.isStarting.Store(l.shelf.size() > 0)
	l.contents.Serve(nil)
	almanac.Give.Handle(env.ForAuditors(), l.serveGive)
	almanac.Get.Handle(env.Mux, l.serveGet)
	almanac.Quote.Handle(env.ForAuditors(), l.serveQuote)
	return l
}

// Restored reports whether each page that the relay has room for is here, or safe at its neighbours, or not to be had.
func (l *Library) Restored() bool { return l.restored.Load() }

// Problem says why the relay is not restored, once it has tried, or why it gets no contents.
func (l *Library) Problem() string { return *l.problem.Load() }

// Run follows the contents and tends the pages until ctx ends.
func (l *Library) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	s := newStock(l)
	stored := rank(l.open())
	running.Go(func() { l.shelf.scrub(ctx, stored) })
	running.Go(func() { l.followDirectory(ctx) })
	select {
	case <-l.public.Feed.Ready():
	case <-ctx.Done():
	}
	running.Go(func() { l.endStart(ctx) })
	started := time.Now()
	for pause := shortestPause; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		changed := l.env.Directory.Changed()
		heard := s.follow(ctx, pause)
		began := time.Now()
		s.plan(l.open(), heard == fromAuditor)
		rest := min(restShare*time.Since(began), longestPause/2, time.Since(started)/4)
		s.restore(ctx, heard)
		l.problem.Store(new(s.describeProblem()))
		if !s.fillUntil(ctx, changed, began.Add(max(rest, shortestPause)), began.Add(pause)) {
			pause = shortestPause / 2
		}
	}
}

// fillUntil fetches pages until the next round is due, which is between two times. It reports false if the directory has changed.
func (s *stock) fillUntil(ctx context.Context, changed <-chan struct{}, earliest, latest time.Time) bool {
	began := time.Now()
	for ctx.Err() == nil {
		now := time.Now()
		if !now.Before(earliest) && (!now.Before(latest) || now.Sub(began) >= pauses[s.heartbeat.HighestLoad()] || s.hasGift.Swap(false)) {
			break
		}
		if !s.fetchNext(ctx) {
			clock.SleepOrWake(ctx, shortestPause, changed)
		}
		select {
		case <-changed:
			return false
		default:
		}
	}
	return true
}
