package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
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
	// Undated is no accusation: more old or undated heads than the budget have come in an hour.
	Undated Finding = iota
	// Suspected is an excess by an auditor's polls, which a stale cache of the log's can feign.
	Suspected
	// Proven is an excess by the times that the log signed.
	Proven
	// Findings is their number.
	Findings
)

// A report is all the entries that have one log, finding and second. The body of each has keys
// of heads, then the budget that they pass, and the finding. Earlier releases lack one or both of those.
const (
	headsPerPart = 30_000
	budgetSize   = 8
)

// ReportParts makes the entries that report on a log, with the heads that show its rate.
func ReportParts(log *head.Log, finding Finding, at time.Time, heads []feed.Key) (parts []feed.Entry) {
	for len(heads) > 0 || parts == nil {
		n := min(len(heads), headsPerPart)
		parts, heads = append(parts, reportPart(log.ID(), finding, at, heads[:n], log.HeadsPerHour)), heads[n:]
	}
	return parts
}

// NewReport makes a report of one part, whose budget is not known.
func NewReport(log head.LogID, finding Finding, at time.Time, heads []feed.Key) feed.Entry {
	return reportPart(log, finding, at, heads, 0)
}

func reportPart(log head.LogID, finding Finding, at time.Time, heads []feed.Key, budget int) feed.Entry {
	var body []byte
	for _, key := range heads {
		body = append(body, key[:]...)
	}
	body = append(append(body, kv.Uint(budget)...), byte(finding))
	return feed.Entry{Key: entry.RateKey(log, at, body), Time: at.Unix(), Body: body}
}

// findingOf takes a stored report that names no finding for unproven.
func findingOf(report feed.Entry) Finding {
	if n := len(report.Body); n%feed.KeySize > 0 && Finding(report.Body[n-1]) < Findings {
		return Finding(report.Body[n-1])
	}
	return Suspected
}

// shownExcess is what the parts of a report say.
type shownExcess struct {
	heads  []feed.Key // in order
	budget int
}

func excessIn(parts []feed.Entry) (shown shownExcess) {
	for _, part := range parts {
		body := part.Body
		for ; len(body) >= feed.KeySize; body = body[feed.KeySize:] {
			shown.heads = append(shown.heads, feed.Key(body))
		}
		if len(body) > budgetSize {
			shown.budget = max(shown.budget, int(binary.BigEndian.Uint64(body)))
		}
	}
	slices.SortFunc(shown.heads, CompareKeys)
	shown.heads = slices.Compact(shown.heads)
	return shown
}

// partsOf returns the stored parts of the report that has an entry of this key.
func (l *Ledger) partsOf(report feed.Key, finding Finding) (parts []feed.Entry) {
	prefix := entry.SizePrefix(entry.KindRate, entry.LogOf(report), entry.SizeOf(report))
	l.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if findingOf(record.Entry) == finding {
			record.Body = slices.Clone(record.Body)
			parts = append(parts, record.Entry)
		}
		return true
	})
	return parts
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
	if l.saveAge(log, finding, next); entry.SizeOf(next.key) == entry.SizeOf(e.Key) {
		l.Feed.Append([]feed.Addition{{Entry: e}})
	}
	l.with(log, func(p *page) { take(&p.reports[finding]) })
	l.loadReports(log)
}

func (l *Ledger) loadReports(log head.LogID) {
	l.loadingReports.Lock()
	defer l.loadingReports.Unlock()
	var outdated []feed.Key
	latest, prefix := map[Finding]feed.Key{}, entry.Prefix(entry.KindRate, log)
	l.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
		if finding := findingOf(record.Entry); latest[finding] == (feed.Key{}) {
			latest[finding] = record.Key
		} else if entry.SizeOf(record.Key) != entry.SizeOf(latest[finding]) {
			outdated = append(outdated, record.Key)
		}
		return true
	})
	for finding, key := range latest {
		age, saved := l.savedAge(log, finding)
		shown := excessIn(l.partsOf(key, finding))
		l.with(log, func(p *page) {
			p.shown[finding] = shown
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
			reports = append(reports, l.partsOf(r.key, finding)...)
		}
	}
	return reports
}

// ReportedHeads names the heads of the report of tagging that stands, or else of the last that did.
func (l *Ledger) ReportedHeads(log head.LogID) []feed.Key {
	finding, stands := l.Finding(log)
	if !stands || finding < Suspected {
		finding = slices.MaxFunc([]Finding{Suspected, Proven}, func(a, b Finding) int {
			return CompareKeys(l.lastReport(log, a).key, l.lastReport(log, b).key)
		})
	}
	return excessIn(l.partsOf(l.lastReport(log, finding).key, finding)).heads
}

// showsRateAs is ShowsRate for one of the head's names.
func (l *Ledger) showsRateAs(key feed.Key, came int64) (shows bool) {
	l.with(entry.LogOf(key), func(p *page) {
		for finding := Suspected; finding < Findings && !shows; finding++ {
			if p.reports[finding].stands() {
				_, named := slices.BinarySearchFunc(p.shown[finding].heads, key, CompareKeys)
				shows = named || clock.Now().Sub(time.Unix(came, 0)) < time.Hour
			}
		}
	})
	return shows
}
