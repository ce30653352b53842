package ledger

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// reportLife is how long a report of tagging stands. Auditors renew it while the excess lasts.
const reportLife = time.Hour

// NewReport makes the entry that reports a log, with the heads that show its rate.
func NewReport(log head.LogID, at time.Time, heads []feed.Key) feed.Entry {
	var body []byte
	for _, key := range heads {
		body = append(body, key[:]...)
	}
	return feed.Entry{Key: entry.RateKey(log, at, body), Time: at.Unix(), Body: body}
}

// KeepReports stores the reports among notices. Only each log's latest is kept.
func (l *Ledger) KeepReports(notices []feed.Entry) {
	for _, e := range notices {
		log := entry.LogOf(e.Key)
		if e.Key[0] != entry.KindRate {
			continue
		}
		if age := ageByDate(e.Key); age < freshReport && l.CaughtUp() {
			l.noteAge(log, age)
		} else {
			l.doubtsAge.Raise()
		}
		if CompareKeys(e.Key, l.reportKey(log)) > 0 {
			l.Feed.Append([]feed.Addition{{Entry: e}})
			l.loadReport(log)
		}
	}
}

func (l *Ledger) loadReport(log head.LogID) {
	var keys []feed.Key
	prefix := entry.Prefix(entry.KindRate, log)
	l.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
		keys = append(keys, record.Key)
		return true
	})
	if len(keys) == 0 {
		return
	}
	l.with(log, func(p *page) { p.report = slices.MaxFunc([]feed.Key{p.report, keys[0]}, CompareKeys) })
	l.Feed.Remove(&kv.Batch{}, keys[1:]...)
}

func (l *Ledger) reportKey(log head.LogID) (key feed.Key) {
	l.with(log, func(p *page) { key = p.report })
	return key
}

// ReportAge is how long ago a log was last reported for tagging. It is decades if never.
func (l *Ledger) ReportAge(log head.LogID) (age time.Duration) {
	l.with(log, func(p *page) { age = min(ageByDate(p.report), time.Since(p.reported)) })
	return age
}

func ageByDate(report feed.Key) time.Duration {
	return clock.Now().Sub(time.Unix(entry.SizeOf(report), 0)).Abs()
}

// OverBudget reports whether a log stands reported for tagging.
func (l *Ledger) OverBudget(log head.LogID) bool {
	return l.reportKey(log) != feed.Key{} && l.ReportAge(log) < reportLife // Most logs need no look at the clock.
}

// ReportedHeads names the heads of a log's latest report, even after that has lapsed.
func (l *Ledger) ReportedHeads(log head.LogID) (keys []feed.Key) {
	record, _ := l.Feed.Get(l.reportKey(log))
	for body := record.Body; len(body) >= feed.KeySize; body = body[feed.KeySize:] {
		keys = append(keys, feed.Key(body))
	}
	slices.SortFunc(keys, CompareKeys)
	return keys
}
