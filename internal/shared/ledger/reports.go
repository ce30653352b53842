package ledger

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// reportLife is how long a report on a log's rate stands. Auditors renew it while its cause lasts.
const reportLife = time.Hour

// Finding is what a report says of a log's rate. A greater one says more.
type Finding byte

// The findings. Each stands by itself, so a weaker one never ends a stronger.
const (
	// Undated is no accusation: more heads than the budget have come that nothing dates.
	Undated Finding = iota
	// Suspected is an excess by an auditor's polls, which a stale cache of the log's can feign.
	Suspected
	// Proven is an excess by the times that the log signed.
	Proven
	// Findings is their number.
	Findings
)

// NewReport makes the entry that reports on a log, with the heads that show its rate.
func NewReport(log head.LogID, finding Finding, at time.Time, heads []feed.Key) feed.Entry {
	var body []byte
	for _, key := range heads {
		body = append(body, key[:]...)
	}
	body = append(body, byte(finding))
	return feed.Entry{Key: entry.RateKey(log, at, body), Time: at.Unix(), Body: body}
}

// findingOf takes a stored report that names no finding for unproven.
func findingOf(report feed.Entry) Finding {
	if n := len(report.Body); n%feed.KeySize == 1 && Finding(report.Body[n-1]) < Findings {
		return Finding(report.Body[n-1])
	}
	return Suspected
}

// KeepOwnReport stores a report that this auditor has just made.
func (l *Ledger) KeepOwnReport(report feed.Entry) {
	l.keepReport(report, func(r *lastReport) { r.learn(0) })
}

// KeepReports stores the reports among notices. Only each log's latest of each finding is kept.
func (l *Ledger) KeepReports(notices []feed.Entry) {
	for _, e := range notices {
		if e.Key[0] != entry.KindRate {
			continue
		}
		if age := ageByDate(e.Key); age < freshReport && l.CaughtUp() {
			l.keepReport(e, func(r *lastReport) { r.learn(age) })
		} else {
			l.keepReport(e, func(*lastReport) {})
			l.doubtsAge.Raise()
		}
	}
}

// keepReport stores a report and its age, and only then shows it.
func (l *Ledger) keepReport(e feed.Entry, date func(*lastReport)) {
	log, finding := entry.LogOf(e.Key), findingOf(e)
	take := func(r *lastReport) {
		r.advance(e.Key)
		date(r)
	}
	next := l.lastReport(log, finding)
	take(&next)
	if l.saveAge(log, finding, next); next.key == e.Key {
		l.Feed.Append([]feed.Addition{{Entry: e}})
	}
	l.with(log, func(p *page) { take(&p.reports[finding]) })
	l.loadReports(log)
}

func (l *Ledger) loadReports(log head.LogID) {
	var outdated []feed.Key
	latest, prefix := map[Finding]feed.Key{}, entry.Prefix(entry.KindRate, log)
	l.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
		if finding := findingOf(record.Entry); latest[finding] == (feed.Key{}) {
			latest[finding] = record.Key
		} else {
			outdated = append(outdated, record.Key)
		}
		return true
	})
	for finding, key := range latest {
		age, saved := l.savedAge(log, finding)
		l.with(log, func(p *page) {
			if r := &p.reports[finding]; saved && r.key == (feed.Key{}) {
				*r = lastReport{key: key, made: time.Now().Add(-age), presumed: age < reportLife}
			} else {
				r.advance(key)
			}
		})
	}
	if len(outdated) > 0 {
		l.Feed.Remove(&kv.Batch{}, outdated...)
	}
}

func (l *Ledger) lastReport(log head.LogID, finding Finding) (r lastReport) {
	l.with(log, func(p *page) { r = p.reports[finding] })
	return r
}

// ReportAge is how long ago a finding, or a greater one, was last reported of a log. It is decades if never.
func (l *Ledger) ReportAge(log head.LogID, finding Finding) time.Duration {
	age := l.lastReport(log, finding).age()
	if finding < Proven {
		return min(age, l.ReportAge(log, finding+1))
	}
	return age
}

// Finding gives the greatest that stands against a log.
func (l *Ledger) Finding(log head.LogID) (greatest Finding, stands bool) {
	l.with(log, func(p *page) {
		for finding := range Findings {
			if p.reports[finding].stands() {
				greatest, stands = finding, true
			}
		}
	})
	return greatest, stands
}

// OverBudget reports whether a log stands reported for tagging.
func (l *Ledger) OverBudget(log head.LogID) bool {
	finding, stands := l.Finding(log)
	return stands && finding >= Suspected
}

// StandingReports gives the reports on a log that have not lapsed.
func (l *Ledger) StandingReports(log head.LogID) (reports []feed.Entry) {
	for finding := range Findings {
		if r := l.lastReport(log, finding); r.stands() {
			if record, held := l.Feed.Get(r.key); held {
				reports = append(reports, record.Entry)
			}
		}
	}
	return reports
}

// ReportedHeads names the heads of the report of tagging that stands, or else of the last that did.
func (l *Ledger) ReportedHeads(log head.LogID) (keys []feed.Key) {
	report := slices.MaxFunc([]feed.Key{l.lastReport(log, Suspected).key, l.lastReport(log, Proven).key}, CompareKeys)
	if finding, stands := l.Finding(log); stands && finding >= Suspected {
		report = l.lastReport(log, finding).key
	}
	record, _ := l.Feed.Get(report)
	for body := record.Body; len(body) >= feed.KeySize; body = body[feed.KeySize:] {
		keys = append(keys, feed.Key(body))
	}
	slices.SortFunc(keys, CompareKeys)
	return keys
}
