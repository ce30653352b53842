// Package ledger is a node's public knowledge: the heads, evidence and reports that auditors
// have published, and the mirrors to hold them against. Nothing here is a secret, and nothing
// here publishes. A relay keeps what comes; an auditor puts its judge in between.
package ledger

import (
	"context"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Judge is the part of an auditor that stands between the feed and the store.
type Judge interface {
	// Take stores verified news, durably.
	Take(News)
	// Polled is told of each head that a log served.
	Polled(head.Head)
	// Grew says that the mirror may have learned the roots for sizes from first to last.
	Grew(log head.LogID, first, last int64)
	// LastHeads names the heads that a relay begins with.
	LastHeads() []feed.Key
	// AllWithheld lists the logs that are reported for withholding.
	AllWithheld() []api.Withheld
	// IsHome reports whether this auditor keeps the old heads of a size.
	IsHome(log head.LogID, size int64) bool
	// Provisional is the verdict on an open head that holds until a poll passes it.
	Provisional(feed.Key) Verdict
	// IsRetrying reports whether a log's stored verdicts may be those of a branch that this auditor has left.
	IsRetrying(log head.LogID) bool
}

// Options are a relay's if they are zero.
type Options struct {
	Judge Judge
}

// Ledger is one node's public heads, evidence and reports.
type Ledger struct {
	Feed    *feed.Feed
	Mirrors *mirror.Set

	env     host.Env
	metrics metrics
	// judged is set if records have verdicts.
	judged        bool
	judge         Judge
	evidenceTurns chan struct{}
	doubtsAge     clock.Signal
	doubtsDate    clock.Signal
	// beforeStart is the last second before this run.
	beforeStart int64
	// placing keeps two pieces of evidence from being given one key.
	placing sync.Mutex
	// backdating lets the earliest of several dates win.
	backdating sync.Mutex

	// loadingReports orders the readings of stored reports.
	loadingReports sync.Mutex

	mu   sync.Mutex
	logs map[head.LogID]*page
}

// page is what is kept in memory about one log.
type page struct {
	// logs lists the keys of the heads in recent, cover and forks.
	logs   *head.Logs
	recent []head.Head // by size
	// latest has the heads that were stored last, which spares their first readers a second check.
	latest  [32]keyedHead
	cover   head.Head
	bridges []waitingBridge
	forks   forks
	reports [Findings]lastReport
	shown   [Findings]shownExcess
}

// New opens the ledger in env's store.
func New(env host.Env, options Options) *Ledger {
	l := &Ledger{env: env, judged: options.Judge != nil, judge: options.Judge, evidenceTurns: make(chan struct{}, evidenceAtOnce), doubtsAge: clock.NewSignal(), logs: map[head.LogID]*page{}}
	l.doubtsDate, l.beforeStart = clock.NewSignal(), clock.Now().Unix()-1
	askDates.Handle(env.Mux, l.serveDates)
	feeds := feed.Options{
		Sink:    l.sinkFor(l.keep),
		Version: env.Version,
		Vital:   []byte{entry.KindEvidence, entry.KindRate},
		Settles: func(key feed.Key) bool { return key[0] == entry.KindHead },

		Forked:     l.Forked,
		Unverified: l.isUnverifiedEvidence,
	}
	grew := l.grew
	mirrors := mirror.Options{
		Upstream: func() (auditors, relays []string) { return l.Feed.Upstream() },
		// The mark of a new key goes with the first disk. A founder that starts late is refilled by its fellow homes.
		Founder: func() bool { return env.KeyIsNew && env.Directory.Get().Serial() == 1 },
		OnGrow: func(m *mirror.Mirror, first, last int64) {
			if tip, ok := m.Tip(); ok {
				grew(tip.LogID(), first, last)
			}
		},
	}
	if judge := options.Judge; judge != nil {
		feeds.Sink, feeds.Auditor, feeds.Settles = l.sinkFor(judge.Take), true, nil
		reportAges.Handle(env.Mux, l.serveReportAges)
		feeds.LastHeads, feeds.Withheld = judge.LastHeads, judge.AllWithheld
		mirrors.Auditor, mirrors.Home = true, judge.IsHome
		mirrors.CutOff = func() bool { return l.Feed.CutOff() }
		mirrors.OnPoll = func(_ *mirror.Mirror, polled head.Head) { judge.Polled(polled) }
		grew = func(log head.LogID, first, last int64) {
			l.grew(log, first, last)
			judge.Grew(log, first, last)
		}
	}
	l.Feed, l.Mirrors = feed.New(env, feeds), mirror.NewSet(env, mirrors)
	l.metrics = newMetrics(env)
	l.Load()
	return l
}

// Load takes in what is on disk, verifies under the directory, and is not in memory yet.
func (l *Ledger) Load() {
	for _, log := range l.env.Directory.Get().Logs().All() {
		l.refileAtRelay(log.ID())
		l.LoadRecent(log.ID())
		l.loadReports(log.ID())
	}
	l.loadEvidence()
}

// Run keeps the ledger up to date until ctx ends.
func (l *Ledger) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	undated := l.undatedSince() // Before the feed marks the disk.
	running.Go(func() { l.restoreDates(ctx, undated) })
	running.Go(func() { l.Feed.Run(ctx) })
	running.Go(func() { l.Mirrors.Run(ctx) })
	running.Go(func() { l.checkReportAges(ctx) })
	running.Go(func() { l.saveAges(ctx) })
	// A new directory may bring back a log or a key that was missing.
	for changed := l.env.Directory.Changed(); ; l.Load() {
		select {
		case <-changed:
			changed = l.env.Directory.Changed()
		case <-ctx.Done():
			return
		}
	}
}

func (l *Ledger) with(log head.LogID, use func(*page)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.logs[log] == nil {
		l.logs[log] = &page{forks: newForks()}
	}
	l.logs[log].keepListed(log, l.env.Directory.Get().Logs())
	use(l.logs[log])
}

// CaughtUp reports whether the feed has fetched what the node must know to answer.
func (l *Ledger) CaughtUp() bool {
	select {
	case <-l.Feed.Ready():
		return !l.Feed.Lags()
	default:
		return false
	}
}

// Lookup returns the public head of a key.
func (l *Ledger) Lookup(key feed.Key) (head.Head, bool) {
	record, ok := l.Feed.Get(key)
	if !ok {
		return head.Head{}, false
	}
	logs := l.env.Directory.Get().Logs()
	if h := l.atHand(logs, key); !h.IsZero() {
		return h, true
	}
	h, _, err := entry.Open(logs, record.Entry)
	return h, err == nil
}

type keyedHead struct {
	key  feed.Key
	head head.Head
}

// atHand returns the head of a key if it was stored lately, and verified by these logs.
func (l *Ledger) atHand(logs *head.Logs, key feed.Key) (h head.Head) {
	l.with(entry.LogOf(key), func(p *page) {
		if at := slices.IndexFunc(p.latest[:], func(k keyedHead) bool { return k.key == key }); at >= 0 {
			h = p.latest[at].head
		}
	})
	// A new directory has new logs, and may lack the key.
	if log, _ := logs.ByID(entry.LogOf(key)); h.IsZero() || h.Log() != log {
		return head.Head{}
	}
	return h
}

// OwnCopy returns this node's copy of h if that can stand in for h, and else h.
func (l *Ledger) OwnCopy(h head.Head) (own head.Head, public bool) {
	if own, public = l.Lookup(entry.HeadKey(h)); public && !l.needsSignature(h) {
		return own, true
	}
	return h, public
}

// Settled reports whether h is on this relay's disk and its neighbours'.
func (l *Ledger) Settled(h head.Head) bool {
	record, _ := l.Feed.Get(entry.HeadKey(h))
	return record.Marks&feed.Settled != 0 && !entry.Outdates(l.env.Directory.Get().Logs(), h.Bytes(), record.Entry) && !l.needsSignature(h)
}
