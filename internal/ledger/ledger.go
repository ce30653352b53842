// Package ledger is a node's public knowledge, which relays and auditors build
// in the same way: it joins the feed, the mirrors, the judge and the budgets.
//
// Nothing here is a secret. A head enters by a peer's feed, by this node's own
// poll of a log, or by Publish.
package ledger

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/fold"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/mirror"
)

const (
	expiryPause = 10 * time.Minute
	// maxRecounted bounds the heads that a starting node counts again.
	maxRecounted = 20_000
)

// Ledger is one node's public heads, verdicts and evidence.
type Ledger struct {
	Feed    *feed.Feed
	Mirrors *mirror.Set
	Judge   *judge.Judge
	Budget  *budget.Budget

	env      host.Env
	role     directory.Role
	folder   *fold.Folder
	accounts budget.Accounts
	metrics  metrics
	// These belong to PublishBatch.
	oldRush  *rate.Limiter
	oldQuota int

	mu     sync.Mutex
	polls  map[head.LogID]poll
	covers map[head.LogID]head.Head
}

// New opens the ledger in env's store.
func New(env host.Env, role directory.Role) *Ledger {
	l := &Ledger{env: env, role: role, polls: map[head.LogID]poll{}, covers: map[head.LogID]head.Head{}}
	auditor := role == directory.Auditor
	feedOptions := feed.Options{Sink: l.take, Vital: entry.KindEvidence, Thorough: auditor, Old: l.isOld, Publisher: l.publisherOf}
	if !auditor {
		feedOptions.Settles = func(key feed.Key) bool { return key[0] == entry.KindHead }
		feedOptions.OnSettled = func(keys []feed.Key) { l.Judge.Confirmed(keys) }
	}
	l.Feed = feed.New(env, feedOptions)
	l.Mirrors = mirror.NewSet(env, mirror.Options{
		Auditor: auditor,
		OnPoll:  func(_ *mirror.Mirror, polled head.Head) { l.polled(polled) },
		OnGrow: func(m *mirror.Mirror, from, to int64) {
			if tip, ok := m.Tip(); ok {
				l.Judge.Reconsider(tip.LogID(), from, to)
			}
		},
	})
	l.Budget = budget.New(env.Store, l.seen)
	l.metrics = newMetrics(l)
	l.recount()
	judgeOptions := judge.Options{Feed: l.Feed.Store, Mirrors: l.Mirrors, Held: l.held, Publish: l.publishForJudge}
	if auditor {
		judgeOptions.Share = l.shareLink
	}
	l.Judge = judge.New(env, judgeOptions)
	l.folder = fold.New(env, role, l.Judge)
	return l
}

// Run keeps the ledger up to date until ctx ends.
func (l *Ledger) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, run := range []func(context.Context){l.Feed.Run, l.Mirrors.Run, l.Judge.Run, l.folder.Run, l.publishLastWords} {
		running.Go(func() { run(ctx) })
	}
	for clock.Sleep(ctx, expiryPause) {
		l.Budget.Expire()
		l.accounts.Expire()
	}
}

// seen dates a size only by this node's own polls. A branch that came from
// other nodes' heads says nothing about when the log signed them.
func (l *Ledger) seen(log *head.Log, size int64) (after, before time.Time) {
	m := l.Mirrors.Of(log.ID())
	if m == nil || log.URL == "" || log.API == head.APIRFC6962 && l.role == directory.Relay {
		return after, before
	}
	return m.Seen(size)
}

// held counts a new public head. One off the branch is a fork, not a rate.
func (l *Ledger) held(h head.Head, verdict judge.Verdict, since int64) {
	l.metrics.heads.Inc()
	if verdict != judge.Conflicting {
		l.Budget.Count(h, time.Unix(since, 0))
	}
}

// recount restores the budgets and quotas from the end of the feed.
func (l *Ledger) recount() {
	d, end := l.env.Directory.Get(), l.Feed.End()
	for _, listing := range l.Feed.List(end-min(end, maxRecounted), maxRecounted) {
		public := time.Unix(listing.Time, 0)
		if listing.Key[0] != entry.KindHead || clock.Now().Sub(public) > time.Hour {
			continue
		}
		record, _ := l.Feed.Get(listing.Key)
		h, ok := entry.OpenHead(d.Logs(), record)
		if !ok || judge.VerdictOf(record) == judge.Conflicting {
			continue
		}
		l.Budget.Count(h, public)
		stamped, _ := entry.Decode(record.Body) // OpenHead has decoded it.
		if publisher, listed := d.Node(stamped.Stamp.Publisher); listed {
			l.accounts.Take(budget.Quota(d, publisher, h.Log(), l.Budget.Standing(h).Lane(h.Log()), entry.HourOf(public)))
		}
	}
}

// OwnCopy returns this node's copy of h, from a feed or its last poll, or else h. It also reports
// whether h is public here, and not just hearsay.
func (l *Ledger) OwnCopy(h head.Head) (own head.Head, public bool) {
	if record, held := l.Feed.Get(entry.HeadKey(h)); held {
		if stored, ok := entry.OpenHead(l.env.Directory.Get().Logs(), record); ok {
			return stored, !judge.IsHearsay(record)
		}
	}
	if polled, ok := l.JustPolled(h); ok {
		return polled, false
	}
	return h, false
}

// Listed reports whether h is on this node's feed.
func (l *Ledger) Listed(h head.Head) bool { return l.ListsKey(entry.HeadKey(h)) }

// ListsKey is Listed for a caller that has kept only the head's key.
func (l *Ledger) ListsKey(key feed.Key) bool {
	record, _ := l.Feed.Get(key)
	return record.Position != 0 && !judge.IsHearsay(record)
}

// Settled reports whether h is on this relay's disk and its neighbours'.
func (l *Ledger) Settled(h head.Head) bool {
	record, _ := l.Feed.Get(entry.HeadKey(h))
	return record.Marks&feed.Settled != 0
}

// Cover returns a settled head that provably has h's tree as a prefix.
func (l *Ledger) Cover(h head.Head) (head.Head, bool) {
	l.mu.Lock()
	cover := l.covers[h.LogID()]
	l.mu.Unlock()
	recent := l.Judge.Recent(h.LogID())
	for i := len(recent) - 1; i >= 0 && (cover.IsZero() || recent[i].Size() > cover.Size()); i-- {
		if l.Settled(recent[i]) {
			cover = recent[i]
			l.mu.Lock()
			l.covers[h.LogID()] = cover
			l.mu.Unlock()
		}
	}
	onBranch := func(h head.Head) bool { return l.Judge.Check(h.LogID(), h.Tree()) == judge.Consistent }
	return cover, !cover.IsZero() && cover.Size() >= h.Size() && onBranch(h) && onBranch(cover)
}
