package mirror

import (
	"context"
	"reflect"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/peer"
	"keelstone.example/treepollen/internal/source"
)

// Options says what a node does with its mirrors. The callbacks may be nil.
// Those of one mirror come one at a time from a goroutine of Run, with no lock
// held, so they may call the mirror. They never delay a poll.
type Options struct {
	Auditor bool
	// OnPoll gets each head that the log served, once the mirror has tried to
	// move to it. The head need not be on the branch.
	OnPoll func(m *Mirror, polled head.Head)
	// OnGrow says that roots for sizes in [from, to] may have become known.
	OnGrow func(m *Mirror, from, to int64)
}

// Set is a node's mirrors, one for each log in the directory.
type Set struct {
	env     host.Env
	options Options
	syncer  *syncer
	// backfill bounds the tiles that all mirrors together fetch from peers.
	backfill *rate.Limiter
	callers  *peer.Shares

	mu      sync.RWMutex
	mirrors map[head.LogID]*Mirror
}

// NewSet returns the mirrors in env's store. They answer at once, and follow
// their logs while Run runs.
func NewSet(env host.Env, options Options) *Set {
	s := &Set{
		env:      env,
		options:  options,
		syncer:   newSyncer(env.Store),
		backfill: rate.NewLimiter(backfillRate, pageTiles),
		mirrors:  map[head.LogID]*Mirror{},
		callers:  peer.NewShares(callRate, callBurst),
	}
	if options.Auditor {
		GetLink.Handle(env.Mux, s.serveLink)
		GetTiles.Handle(env.Mux, s.serveTiles)
	}
	return s
}

// Of returns the mirror of a log, or nil if the log is not in the directory.
func (s *Set) Of(id head.LogID) *Mirror {
	logs := s.env.Directory.Get().Logs()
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
		s.mirrors[id] = s.open(log, logs)
	}
	return s.mirrors[id]
}

func (s *Set) open(log *head.Log, logs *head.Logs) *Mirror {
	shelf := shelf{store: s.env.Store, log: log.ID()}
	m := &Mirror{
		set:      s,
		shelf:    shelf,
		logger:   s.env.Log.With("origin", log.Origin),
		polled:   make(chan head.Head, waitingHeads),
		grew:     clock.NewSignal(),
		gapped:   clock.NewSignal(),
		strayed:  clock.NewSignal(),
		branch:   newBranch(shelf),
		timeline: timeline{shelf: shelf},
		current:  time.Now(),
	}
	m.load(logs)
	m.branch.grown = nil
	return m
}

// Run follows the logs of the directory until ctx ends. The mirror of a log
// that leaves the directory idles, and carries on if the log comes back.
func (s *Set) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	running := map[*Mirror]bool{}
	for {
		changed := s.env.Directory.Changed()
		for _, log := range s.env.Directory.Get().Logs().All() {
			if m := s.Of(log.ID()); m != nil && !running[m] {
				running[m] = true
				m.start(ctx, &group)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (m *Mirror) start(ctx context.Context, group *sync.WaitGroup) {
	group.Go(func() { newPoller(m).run(ctx) })
	group.Go(func() { m.announce(ctx) })
	group.Go(func() { m.catchUp(ctx) })
	if m.set.options.Auditor {
		group.Go(func() { m.backfill(ctx) })
		return
	}
	group.Go(func() {
		for clock.Sleep(ctx, trimEvery) {
			m.trim(m.set.timing().Window)
		}
	})
}

func (s *Set) timing() directory.Timing { return s.env.Directory.Get().Timing() }

// polls reports whether this node makes requests to log on a timer.
func (s *Set) polls(log *head.Log) bool {
	return source.HasTiles(log) || s.options.Auditor && log.URL != ""
}

// maxLinger is how long a new tip waits for those of the other logs, which were
// polled at the same moment, so that one disk sync serves them all.
const maxLinger = 100 * time.Millisecond

// announce shows what the poller has found, and makes the callbacks. It is apart
// from the poller so that neither the disk nor a callback, whose speed depends
// on what clients hand in, can shift a request to the log.
func (m *Mirror) announce(ctx context.Context) {
	for {
		var polled head.Head
		select {
		case polled = <-m.polled:
		case <-m.grew:
		case <-ctx.Done():
			return
		}
		m.mu.Lock()
		linger := m.hidden() && !m.shown.IsZero()
		grown := m.branch.grown
		m.branch.grown = nil
		m.mu.Unlock()
		if linger && !clock.Sleep(ctx, min(m.set.timing().Poll/20, maxLinger)) {
			return
		}
		m.show()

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
	if config := log.Config(); m.client == nil || !reflect.DeepEqual(config, m.clientOf) {
		m.client, m.clientOf = source.New(log, m.set.env.LogClient), config
	}
	return m.client
}
