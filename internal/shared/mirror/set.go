package mirror

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/source"
)

// Options says what a node does with its mirrors. The callbacks may be nil.
// Those of one mirror come one at a time from a goroutine of Run, with no lock
// held, so they may call the mirror. They delay a poll only if its head may be a fork.
type Options struct {
	Auditor bool
	// OnPoll gets each head that the log served an auditor, once the mirror has tried to
	// move to it. The head need not be on the branch.
	OnPoll func(m *Mirror, polled head.Head)
	// OnGrow says that roots for sizes in [from, to] may have become known.
	OnGrow func(m *Mirror, from, to int64)
	// Upstream names the auditors that a relay follows, or else relays that are nearer to one.
	Upstream func() (auditors, relays []string)
	// CutOff reports whether this auditor has lost all its peers.
	CutOff func() bool
	// Founder, if set, reports whether this auditor has lost no old hashes, and taken over nobody's.
	// Its first branch then needs no visits to the others.
	Founder func() bool
	// Home reports whether this auditor keeps the old hashes around a size.
	Home func(log head.LogID, size int64) bool
}

// Set is a node's mirrors, one for each log in the directory.
type Set struct {
	env     host.Env
	options Options
	syncer  *syncer
	crew    crew
	cache   tileCache
	spool   *spool
	bridges *bridgeCache
	// followers and copiers are the peers' shares. They are apart so that a
	// relay's first hour does not hold up its tips.
	followers, copiers *peer.Shares
	// silentLenders has the time at which each auditor last failed to answer for a tile.
	silentLenders sync.Map
	// changes wakes the calls that wait for news.
	changes broadcast
	// gapped and begun wake the goroutines of Run.
	gapped, begun  clock.Signal
	ranges         atomic.Pointer[string]
	expectsPledges atomic.Bool
	pledgesRead    atomic.Bool
	// polled counts the logs that are polled.
	polled atomic.Int64
	// refilled is set once the auditor has taken the hashes of the others.
	refilled atomic.Bool

	// keepingLost orders the writes of hashes that have no mirror.
	keepingLost sync.Mutex

	mu      sync.RWMutex
	mirrors map[head.LogID]*Mirror
	// archiveWaits is set once a relay has had an archive that this auditor could not take yet.
	archiveWaits atomic.Bool
}

// NewSet returns the mirrors in env's store. They answer at once, and follow
// their logs while Run runs.
func NewSet(env host.Env, options Options) *Set {
	s := &Set{
		env:       env,
		options:   options,
		syncer:    newSyncer(env.Store),
		spool:     newSpool(env.Scratch, spooledTiles),
		bridges:   newBridgeCache(options.Auditor),
		mirrors:   map[head.LogID]*Mirror{},
		followers: peer.NewShares(shareRate, shareBurst),
		copiers:   peer.NewShares(shareRate, shareBurst),
		gapped:    clock.NewSignal(),
		begun:     clock.NewSignal(),
	}
	s.cache.tiles.Room = cachedTiles
	Follow.Handle(env.Mux, s.serveFollow)
	GetHashes.Handle(env.Mux, s.serveHashes)
	if options.Auditor {
		getUnhung.Handle(env.ForAuditors(), s.serveUnhung)
		listLost.Handle(env.ForAuditors(), s.serveLost)
		ListCrumbs.Handle(env.ForAuditors(), s.serveCrumbs)
		borrowTile.Handle(env.ForAuditors(), s.serveTile)
		askOpinions.Handle(env.ForAuditors(), s.serveOpinions)
		survey.Handle(env.ForAuditors(), s.serveSurvey)
	} else {
		keepArchives(s)
	}
	return s
}

// Of returns the mirror of a log, or nil if the log is not in the directory.
func (s *Set) Of(id head.LogID) *Mirror { return s.among(s.env.Directory.Get().Logs(), id) }

func (s *Set) among(logs *head.Logs, id head.LogID) *Mirror {
	log, ok := logs.ByID(id)
	if !ok {
		return nil
	}
	s.mu.RLock()
	m := s.mirrors[id]
	s.mu.RUnlock()
	if m != nil {
		return m
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mirrors[id] == nil {
		s.mirrors[id] = s.open(log)
	}
	return s.mirrors[id]
}

// all returns the mirrors of the logs in the directory.
func (s *Set) all() (mirrors []*Mirror) {
	for _, log := range s.env.Directory.Get().Logs().All() {
		if m := s.Of(log.ID()); m != nil {
			mirrors = append(mirrors, m)
		}
	}
	return mirrors
}

func (s *Set) open(log *head.Log) *Mirror {
	shelf := shelf{store: s.env.Store, log: log.ID()}
	var memory memory = newResident()
	if s.options.Auditor {
		memory = &cached{tileCache: &s.cache}
	}
	m := &Mirror{
		set:       s,
		shelf:     shelf,
		logger:    s.env.Log.With("origin", log.Origin),
		hurried:   clock.NewSignal(),
		tried:     make(chan struct{}),
		resumed:   make(chan struct{}),
		intake:    rate.NewLimiter(intakeRate, intakeBurst),
		tips:      new(agedTips),
		wanted:    map[int64]time.Time{},
		disputed:  map[string]head.Tree{},
		looseEnds: map[string]looseEnd{},
		flights:   map[place]*flight{},
		branch:    newBranch(shelf, memory),
		timeline:  timeline{shelf: shelf},
		current:   time.Now(),
		served:    served{last: time.Now()},
	}
	m.grew = s.crew.newChore(m.announce)
	if s.options.Auditor {
		m.polled, m.strangers = make(chan head.Head, waitingHeads), make(chan head.Tree, 1)
		m.polling, m.unfilled = s.crew.newChore((&poller{Mirror: m}).run), s.crew.newChore(m.fillGaps)
		m.unmet, m.unlinked = s.crew.newChore(m.meetStranger), s.crew.newChore((&linker{Mirror: m, epoch: -1}).run)
	}
	m.load()
	m.awaitsLink.Store(len(m.asides()) > 0)
	m.noteLegacy()
	m.noteCompany()
	m.branch.grown = nil
	m.publish()
	return m
}

// Run follows the logs of the directory until ctx ends. The mirror of a log
// that leaves the directory idles, and carries on if the log comes back.
func (s *Set) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer must.Wait(&group)
	s.crew.hire(func(work func(context.Context)) { group.Go(func() { work(ctx) }) })
	defer s.crew.hire(nil)
	group.Go(func() { s.backfill(ctx) })
	if s.options.Auditor {
		group.Go(func() { s.catchUp(ctx) })
	} else {
		group.Go(func() { s.follow(ctx) })
		group.Go(func() { s.trim(ctx) })
	}
	if s.options.Auditor && s.options.Home != nil {
		group.Go(func() { s.reclaim(ctx) })
	}
	running := map[*Mirror]bool{}
	for {
		changed := s.env.Directory.Changed()
		logs := slices.Clone(s.env.Directory.Get().Logs().All())
		s.polled.Store(int64(len(slices.DeleteFunc(logs, func(log *head.Log) bool { return !s.polls(log) }))))
		for _, m := range s.allKept() {
			if !running[m] {
				running[m] = true
				group.Go(func() { m.branch.catalog.read(ctx, m.shelf) })
			}
			for _, c := range []*chore{m.grew, m.polling, m.unfilled, m.unlinked} {
				c.Raise()
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Set) timing() directory.Timing { return s.env.Directory.Get().Timing() }

// polls reports whether this node makes requests to log on a timer.
func (s *Set) polls(log *head.Log) bool { return s.options.Auditor && log.URL != "" && !log.Retired }

// OtherAuditors names them in ring order.
func (s *Set) OtherAuditors() []string {
	return directory.NamesOf(s.env.Directory.Get().After(s.env.Self, directory.Auditor))
}

// Sources names the auditors that may have hashes for this one, also those that are leaving.
func (s *Set) Sources() []string { return s.env.Directory.Get().Sources(s.env.Self, directory.Auditor) }

// maxLinger is how long a new tip waits for those of the other logs, which were
// polled at the same moment, so that one disk sync serves them all.
const maxLinger = 100 * time.Millisecond

// announce shows what the poller has found, and makes the callbacks. It is apart
// from the poller so that neither the disk nor a callback delays a poll.
func (m *Mirror) announce(ctx context.Context) {
	for isFirst := true; ctx.Err() == nil && (isFirst || len(m.polled) > 0); isFirst = false {
		var polled head.Head
		select {
		case polled = <-m.polled:
		default:
		}
		m.mu.Lock()
		linger := m.hidden() && !m.shown.IsZero()
		grown := m.branch.grown
		changed := polled.IsZero() || m.hidden() || len(grown) > 0
		m.branch.grown = nil
		m.mu.Unlock()
		if linger && !clock.Sleep(ctx, min(m.set.timing().Poll/20, maxLinger)) {
			return
		}
		if m.show(); changed {
			m.set.changes.raise()
		}

		if onGrow := m.set.options.OnGrow; onGrow != nil {
			for _, sizes := range grown {
				onGrow(m, sizes.Lo, sizes.Hi-1)
			}
		}
		if onPoll := m.set.options.OnPoll; onPoll != nil && !polled.IsZero() {
			onPoll(m, polled)
		}
	}
}

// source returns the client of log, a new one if the directory has changed it.
func (m *Mirror) source(log *head.Log) *source.Source {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.clientFor == log {
		return m.client
	}
	m.clientFor = log
	if config := log.Config(); m.client == nil || !reflect.DeepEqual(config, m.clientOf) {
		m.client, m.clientOf = source.New(log, m.set.env.LogClient), config
	}
	return m.client
}

// broadcast wakes every goroutine that waits. The zero value is ready.
type broadcast struct {
	mu      sync.Mutex
	waiting chan struct{}
}

func (b *broadcast) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = make(chan struct{})
	}
	return b.waiting
}

func (b *broadcast) raise() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting != nil {
		close(b.waiting)
		b.waiting = nil
	}
}
