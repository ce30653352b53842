package judge

import (
	"context"
	"errors"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	// A question is asked again after half the time for which it has waited, within these bounds.
	minRetry, maxRetry = 2 * time.Second, 5 * time.Minute
	// A log that turns one question away so often is not just busy: a rate limit picks no favourites.
	maxTurnedAway = 16
)

// question is the state of the questions about an open head.
type question struct {
	_ struct{} `cbor:",toarray"`
	// Last is when it was last asked, in Unix milliseconds, and Pause how long the next must wait.
	Last  int64
	Pause time.Duration
	// Waited and Failed count only time in which this auditor kept asking in vain, without a
	// break. Neither its absence nor a step of its clock is held against the log.
	Waited, Failed time.Duration
	TurnedAway     int
}

func decodeQuestion(value []byte) (q question) {
	if len(value) > 0 {
		q, _ = peer.Decode[question](value) // Any other state starts anew.
	}
	return q
}

func (q question) sinceLast() time.Duration { return clock.Now().Sub(time.UnixMilli(q.Last)) }

func (q question) isDue() bool { return q.sinceLast() >= q.Pause || q.sinceLast() < 0 }

// lasted counts the time that a question took to end in err. This auditor may have been paused
// meanwhile, so no single question gets a log reported.
func (q question) lasted(err error, took, limit time.Duration) question {
	if errors.Is(err, context.Canceled) {
		return q
	}
	took = min(took, limit/2)
	q.Waited += took
	if !source.IsThrottled(err) {
		q.Failed += took
	}
	return q
}

// after returns the state once a question has ended in err, and whether the log has withheld
// for limit by now. Only a question that failed counts. A log that throttles is owed patience,
// unless it has been silent on all questions, or picks on this one.
func (q question) after(err error, gap, silence, limit time.Duration) (next question, withheld bool) {
	bounded := func(pause time.Duration) time.Duration { return min(max(minRetry, pause), maxRetry, limit/6) }
	switch {
	// An auditor that leaves the question to its lead asks only in outages, and never sees the answers between them.
	case err == nil, source.IsPruned(err), errors.Is(err, errNotAsked):
		return question{Pause: bounded(q.Pause * 3 / 2)}, false
	case errors.Is(err, context.Canceled):
		q.Pause = bounded(q.Pause)
		return q, false
	}
	// A long pause before the first failure is no part of it.
	gap = min(max(gap, 0), 2*q.Pause, max(2*minRetry, q.Waited))
	q.Waited += gap
	q.Pause = bounded(q.Waited / 2)
	if source.IsThrottled(err) {
		if source.WasTurnedAway(err) {
			q.TurnedAway++
		}
		// The pace already spaces requests. Pauses that grew with the time in line would give every turn to the polls.
		q.Pause = min(q.Pause, bounded(q.Failed/2+time.Duration(q.TurnedAway)*minRetry))
		return q, q.Waited >= limit && (silence >= limit || q.TurnedAway >= maxTurnedAway)
	}
	q.Failed += gap
	return q, q.Failed >= limit
}

// put asks a question, records how it went, and reports a log that withholds.
func (j *Judge) put(ctx context.Context, log *head.Log, key feed.Key, q question, ask func(context.Context, feed.Key) error) {
	gap, began := q.sinceLast(), time.Now()
	err := ask(ctx, key)
	m, limit := j.Mirrors.Of(log.ID()), j.env.Directory.Get().Timing().Withholding
	switch {
	case err == nil:
		j.Answered(log.ID())
	// The last failures came before it was known that this auditor is offline.
	case m != nil && m.Offline(), j.isLinkedByCalls(key):
		err = errNotAsked
	}
	owed := source.Owes(log, entry.SizeOf(key))
	var silence time.Duration
	j.with(log.ID(), func(d *docket) {
		if silence = time.Since(d.answered); d.suspect == (feed.Key{}) && owed && err != nil && !errors.Is(err, errNotAsked) && !source.IsPruned(err) {
			d.suspect = key
		}
	})
	q = q.lasted(err, time.Since(began), limit)
	if m != nil { // A pause counts only once the log has refused again.
		silence = min(silence, q.Waited) - m.Waiting()
	}
	q, withheld := q.after(err, gap, silence, limit)
	q.Last = clock.Now().UnixMilli()
	j.deciding.Lock()
	open := j.IsOpen(key)
	if open {
		var b kv.Batch
		b.Set(openKey(key), peer.Encode(q))
		j.env.Store.Write(&b)
	}
	j.deciding.Unlock()
	if open && owed && withheld && len(j.Withheld(log.ID())) < shownWithheld {
		notice := feed.Entry{Key: entry.As(entry.KindWithheld, key), Time: clock.Now().Unix()}
		if _, known := j.Feed.Get(notice.Key); !known {
			j.Feed.Append([]feed.Addition{{Entry: notice}})
			j.Feed.Publish(feed.Unresolved, []feed.Entry{notice})
		}
	}
}

// pressSuspect keeps one failed question on time. Behind a long line of open heads, no question
// would be asked often enough to show that the log withholds.
func (j *Judge) pressSuspect(ctx context.Context, log *head.Log) {
	var key feed.Key
	j.with(log.ID(), func(d *docket) { key = d.suspect })
	value, open := j.env.Store.Get(openKey(key))
	placed, placeable := j.placeOf(key)
	ask := j.ask
	if placeable {
		ask = j.askAhead
	}
	if q := decodeQuestion(value); !open || placed || !j.leads(home.SpotOf(log.ID(), entry.SizeOf(key))) {
		j.with(log.ID(), func(d *docket) { d.suspect = feed.Key{} })
	} else if q.isDue() {
		j.put(ctx, log, key, q, ask)
	}
}

// Answered notes that a log has answered a question.
func (j *Judge) Answered(log head.LogID) { j.with(log, func(d *docket) { d.answered = time.Now() }) }

// shownWithheld is about how many heads show that a log withholds.
const shownWithheld = 4

// Withheld names heads that a log has long failed to prove, and whose proofs it still owes.
func (j *Judge) Withheld(log head.LogID) (keys []feed.Key) {
	var isClear bool
	j.with(log, func(d *docket) { isClear = d.lacksNotices && d.unresolved == 0 })
	if isClear {
		return nil
	}
	var over []feed.Key
	notices := 0
	rules, listed := j.env.Directory.Get().Logs().ByID(log)
	prefix := entry.Prefix(entry.KindWithheld, log)
	j.Feed.Scan(prefix, kv.End(prefix), func(notice feed.Record) bool {
		notices++
		key := entry.As(entry.KindHead, notice.Key)
		owed := !listed || source.Owes(rules, entry.SizeOf(key))
		if record, held := j.Feed.Get(key); held && owed && ledger.VerdictOf(record) == ledger.Unresolved && !j.isProvisional(key) && !j.isLinkedByCalls(key) {
			keys = append(keys, key)
		} else if held || clock.Now().Sub(time.Unix(notice.Time, 0)) > time.Hour { // The head may be on its way.
			over = append(over, notice.Key)
		}
		return len(keys) < shownWithheld
	})
	j.with(log, func(d *docket) { d.lacksNotices = notices == 0 })
	if len(over) > 0 {
		j.Feed.Remove(&kv.Batch{}, over...)
	}
	return keys
}

// Withholding reports whether a log has long failed to prove some head, or to serve the hashes
// of its own checkpoint.
func (j *Judge) Withholding(log *head.Log) bool {
	m := j.Mirrors.Of(log.ID())
	if m == nil || !IsAsked(log) {
		return false
	}
	since := m.Health().StalledSince
	return !since.IsZero() && clock.Now().Sub(since) > j.env.Directory.Get().Timing().Withholding || len(j.Withheld(log.ID())) > 0
}
