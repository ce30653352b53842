package judge

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	reviewPause = 250 * time.Millisecond
	// A round looks at so many open heads of a log, and asks about so many of them.
	scannedAtOnce, askedAtOnce = 2048, 16
	// askLimit is for requests that the log does not owe. A slow answer must not fail those that it does.
	askLimit = 20 * time.Second
	// sampledInPass is about how many heads of other homes are read in one pass through a log's open heads.
	sampledInPass = 64
	// leadsTime is how long the other homes leave a head to its lead, which may be unable to reach the log.
	leadsTime = 10 * time.Second
	// homesTime is how long other auditors wait for the word that a head is cleared.
	homesTime = 30 * time.Second
)

// review goes through each log's open heads again and again, until ctx ends.
func (j *Judge) review(ctx context.Context) {
	var reviewing sync.WaitGroup
	defer must.Wait(&reviewing)
	for clock.AwaitBeat(ctx, reviewPause) {
		open := j.logsWithOpenHeads()
		for _, log := range j.env.Directory.Get().Logs().All() {
			if !open[log.ID()] && !log.Retired {
				continue
			}
			// A fork makes heads public whose proofs only their homes have, even of a log that nobody asks.
			start := false
			forks, _ := j.ForkCount(log.ID())
			j.with(log.ID(), func(d *docket) {
				start = d.unresolved > 0 && !d.reviewing && (log.URL != "" || forks > 0)
				d.reviewing = d.reviewing || start
			})
			if j.pollIfRetired(log, start); start {
				reviewing.Go(func() {
					defer j.with(log.ID(), func(d *docket) { d.reviewing = false })
					for after, more := (feed.Key{}), true; more && ctx.Err() == nil; {
						j.linkMilestones(ctx, log)
						j.lookAhead(ctx, log)
						j.pressSuspect(ctx, log)
						after, more = j.reviewSome(ctx, log, after)
					}
				})
			}
		}
	}
}

func (j *Judge) logsWithOpenHeads() map[head.LogID]bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	open := map[head.LogID]bool{}
	for log, d := range j.logs {
		if d.unresolved > 0 {
			open[log] = true
		}
	}
	return open
}

// pollIfRetired polls for open heads, and until the log has answered once. Its branch may end short of its
// last head, or be a client's fork.
func (j *Judge) pollIfRetired(log *head.Log, hasOpen bool) {
	if m := j.Mirrors.Of(log.ID()); m != nil && log.Retired && log.URL != "" {
		if _, begun := m.Tip(); (begun || j.waitsAtPin(log)) && (hasOpen && j.needsPoll(log.ID()) || !j.hasAnswered(m, log.ID())) {
			m.Hurry()
		}
	}
}

// hasAnswered reports whether a log has answered this auditor's poll, or served one of its largest public heads.
func (j *Judge) hasAnswered(m *mirror.Mirror, log head.LogID) (has bool) {
	_, firstPoll := m.Seen(0)
	if j.with(log, func(d *docket) { has = !d.lastPoll.IsZero() }); has || !firstPoll.IsZero() {
		return true
	}
	prefix, left := entry.Prefix(entry.KindHead, log), askedAtOnce
	j.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
		has, left = record.Marks&polled != 0, left-1
		return !has && left > 0
	})
	return has
}

// needsPoll leaves another auditor's polled head to askLog at first. A poll for it would bring
// a newer head, which the others would poll for in turn.
func (j *Judge) needsPoll(log head.LogID) (needs bool) {
	j.scanOpenAfter(log, feed.Key{}, func(key feed.Key, _ []byte) bool {
		record, held := j.Feed.Get(key)
		needs = held && (record.Marks&polled == 0 || ageOf(record) > homesTime)
		return !needs
	})
	return needs
}

// reviewSome asks the log about the next open heads that are due and that this auditor leads. It
// asks their leads about those that are never cleared or that it is a home to, and about one more, in case it has missed the word.
func (j *Judge) reviewSome(ctx context.Context, log *head.Log, after feed.Key) (last feed.Key, more bool) {
	var asking sync.WaitGroup
	var answered atomic.Bool
	scanned, asked, borrowed := 0, 0, false
	oneIn := 1 + max(j.countUnresolved(log.ID()), 0)/sampledInPass
	j.scanOpenAfter(log.ID(), after, func(key feed.Key, value []byte) bool {
		if q := decodeQuestion(value); q.isDue() && (rand.N(oneIn) == 0 || !j.isLeftToHomes(key)) {
			var ask func(context.Context, feed.Key) error
			record, _ := j.Feed.Get(key)
			placed, placeable := j.placeOf(key)
			switch movesTip := log.Retired && record.Marks&polled != 0; {
			case entry.PresentKey(j.env.Directory.Get().Logs(), record.Entry) != record.Key:
				ask = j.refileLate
			case j.awaitsPoll(log, record), placed && !movesTip:
			case placeable && !movesTip:
				ask = j.askAhead
			case j.leads(home.SpotOf(log.ID(), entry.SizeOf(key))):
				ask = j.ask
			case j.staysPublic(record), ageOf(record) > leadsTime && j.IsHome(log.ID(), entry.SizeOf(key)):
				ask = j.borrow
			case !borrowed && ageOf(record) > homesTime:
				ask, borrowed = j.borrow, true
			}
			if ask != nil {
				asked++
				asking.Go(func() {
					j.put(ctx, log, key, q, ask)
					if !j.IsOpen(key) {
						answered.Store(true)
					}
				})
			}
		}
		last, scanned = key, scanned+1
		more = scanned == scannedAtOnce || asked == askedAtOnce
		return !more
	})
	if asking.Wait(); more && !answered.Load() {
		clock.Sleep(ctx, reviewPause*time.Duration(1+asked/4))
	}
	return last, more
}

// isLeftToHomes reports, without a read, whether an open head is old, in no evidence, and at home elsewhere.
// Every auditor has all such heads of a slow log, and nearly always just waits for the word that clears them.
func (j *Judge) isLeftToHomes(key feed.Key) bool {
	log, size := entry.LogOf(key), entry.SizeOf(key)
	m := j.Mirrors.Of(log)
	if _, pinned := j.Opponent(key); m == nil || pinned {
		return false
	}
	tip, _ := m.Tip()
	after, _ := m.Seen(size)
	return size < tip.Size() && clock.Now().Sub(after) > time.Hour && !j.leads(home.SpotOf(log, size)) && !j.IsHome(log, size)
}

// errNotAsked is for a head about which the log was not asked.
var errNotAsked = errors.New("the log was not asked")

// ask looks for an open head's verdict. A retired log is asked last, and owes no answer.
func (j *Judge) ask(ctx context.Context, key feed.Key) error {
	h, ok := j.Lookup(key)
	m := j.Mirrors.Of(entry.LogOf(key))
	if m == nil {
		return errNotAsked
	}
	if !ok {
		j.fetchUnlisted(ctx, m, key)
		return errNotAsked
	}
	if IsAsked(h.Log()) {
		err := j.askLog(ctx, m, h)
		// A home that had the hashes already never held the head as open, so it clears nothing.
		if err != nil && j.IsOpen(key) {
			j.askHomes(ctx, h)
		}
		return err
	}
	if j.askHomes(ctx, h); h.Log().URL != "" && j.IsOpen(key) {
		_ = j.askLog(ctx, m, h)
	}
	return errNotAsked
}

// askLog asks how an open head stands to the tip, and failing that to other heads: no log
// can turn a fork into mere withholding by refusing one link.
func (j *Judge) askLog(ctx context.Context, m *mirror.Mirror, h head.Head) (err error) {
	key := entry.HeadKey(h)
	switch tip, begun := m.Tip(); {
	case j.Recall(h):
		err = errNotAsked
	case begun && h.Size() <= tip.Size():
		err = m.Fetch(ctx, h.Tree())
	case begun:
		var link mirror.Link
		if link, err = m.AskBetween(ctx, tip.Tree(), h); err == nil {
			// No poll may follow for a retired log, so a head that it served to any auditor moves the tip.
			record, _ := j.Feed.Get(key)
			j.UseLink(link, m.WasServed(h.Tree()) || h.Log().Retired && record.Marks&polled != 0)
		}
	case m.Health().Declined:
		err = errNotAsked
	default:
		err = errors.New("the log has served no head that could be followed")
	}
	j.decide([]head.Head{h})
	if err == nil {
		j.shareRefutal(h)
	}
	if _, pinned := j.Opponent(key); j.IsOpen(key) && !pinned && !source.IsThrottled(err) {
		j.seekOtherLinks(ctx, m, h, err != nil && !errors.Is(err, errNotAsked))
	}
	return err
}

// seekOtherLinks would give a log that fails every question several more for each. So while the last search has got
// no link at all, only about askedAtOnce of the open heads in a pass search after a failure, drawn by lot.
func (j *Judge) seekOtherLinks(ctx context.Context, m *mirror.Mirror, h head.Head, hasFailed bool) {
	var skips bool
	j.with(h.LogID(), func(d *docket) { skips = hasFailed && d.soughtInVain && rand.N(max(d.unresolved, 1)) >= askedAtOnce })
	if skips {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	linked := j.linkFromBelow(ctx, m, h)
	for _, other := range j.neighbours(h) {
		linked = j.compare(ctx, m, h, other) || linked
	}
	j.with(h.LogID(), func(d *docket) { d.soughtInVain = hasFailed && !linked })
}

// linkFromBelow asks for the link to h from the nearest round size whose root the mirror has. A log
// that has gone back has no hashes of the tip any more, but may have those of h.
func (j *Judge) linkFromBelow(ctx context.Context, m *mirror.Mirror, h head.Head) (linked bool) {
	if tip, _ := m.Tip(); h.Size() >= tip.Size() {
		return false
	}
	for size := h.Size() & (h.Size() - 1); size > 0; size &= size - 1 {
		if root, known := m.RootAt(size); known {
			link, err := m.AskBetween(ctx, head.Tree{N: size, Hash: root}, h)
			if err == nil {
				j.UseLink(link, false)
			}
			return err == nil
		}
	}
	return false
}

// neighbours picks a few public heads to compare h with: the next smaller, the next larger, and
// any two of the larger ones. Over the retries, each of those gets its turn.
func (j *Judge) neighbours(h head.Head) (heads []head.Head) {
	const considered = 64
	var keys, larger []feed.Key
	log := h.LogID()
	j.Feed.ScanBack(entry.Prefix(entry.KindHead, log), entry.SizePrefix(entry.KindHead, log, h.Size()), func(record feed.Record) bool {
		keys = append(keys, record.Key)
		return false
	})
	j.Feed.Scan(entry.SizePrefix(entry.KindHead, log, h.Size()+1), kv.End(entry.Prefix(entry.KindHead, log)), func(record feed.Record) bool {
		larger = append(larger, record.Key)
		return len(larger) < considered
	})
	if len(larger) > 0 {
		rest := larger[1:]
		rand.Shuffle(len(rest), func(a, b int) { rest[a], rest[b] = rest[b], rest[a] })
		keys = append(keys, larger[:min(len(larger), 3)]...)
	}
	for _, key := range keys {
		if other, ok := j.Lookup(key); ok {
			heads = append(heads, other)
		}
	}
	// The log owes proofs to the head that it serves now, even if that is off the branch.
	var served head.Head
	j.with(log, func(d *docket) { served = d.lastPoll })
	if served.Size() > h.Size() && j.Check(log, served.Tree()) != ledger.Consistent {
		heads = append(heads, served)
	}
	return heads
}

func (j *Judge) compare(ctx context.Context, m *mirror.Mirror, a, b head.Head) (linked bool) {
	if a.Size() > b.Size() {
		a, b = b, a
	}
	link, err := m.AskBetween(ctx, a.Tree(), b)
	if err == nil {
		j.judgeLink(a, link)
	}
	return err == nil
}

// judgeLink learns from the log's link at the size of h.
func (j *Judge) judgeLink(h head.Head, link mirror.Link) {
	if verdict, e := evidence.Judge(h, link.To, evidence.Link{Proof: link.Proof, Root: link.From.Hash}); verdict == evidence.Fork {
		j.Report(e)
	}
	j.UseLink(link, false)
}
