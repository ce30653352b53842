package ledger

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A report may look old only because this node's clock is wrong, or its author's. So a node then
// asks auditors for its age, which they have counted without a look at the date. Nor does the date
// tell how long a node was down, so a report goes on from its saved age until an auditor knows better.

// reportAges gives the ages of an auditor's reports.
const reportAges peer.Method[struct{}, []reportAge] = "ledger.report-ages"

const (
	// News of a report that is so fresh by its date shows that the two clocks agree.
	freshReport = time.Minute
	// An auditor that is asked may itself still be asking the author.
	ageRounds = 3
	agePause  = 3 * time.Second
	// savePause is how often an age is saved.
	savePause = time.Minute
)

type reportAge struct {
	Key     feed.Key
	Finding Finding
	Age     time.Duration
	// Presumed means that the auditor was down for some of the time, which Age leaves out.
	Presumed bool
}

// lastReport is a log's latest report of one finding.
type lastReport struct {
	key feed.Key
	// made is when it was made, by a clock that knows no date. It is zero if only the date tells.
	made time.Time
	// presumed means that made is only the best that this node knows, and yields to one that knows better.
	presumed bool
}

func ageByDate(report feed.Key) time.Duration {
	return clock.Now().Sub(time.Unix(entry.SizeOf(report), 0)).Abs()
}

func (r lastReport) age() time.Duration { return min(ageByDate(r.key), time.Since(r.made)) }

func (r lastReport) stands() bool {
	return r.key != feed.Key{} && r.age() < reportLife // Most logs need no look at the clock.
}

// advance moves on to a later report, which is no older than the last.
func (r *lastReport) advance(key feed.Key) {
	if CompareKeys(key, r.key) > 0 {
		r.key, r.presumed = key, true
	}
}

func (r *lastReport) learn(age time.Duration) {
	if made := time.Now().Add(-age); r.presumed || made.After(r.made) {
		r.made, r.presumed = made, false
	}
}

func (r *lastReport) presume(age time.Duration) {
	if made := time.Now().Add(-age); r.made.IsZero() || r.presumed && made.After(r.made) {
		r.made, r.presumed = made, true
	}
}

func ageKey(log head.LogID, finding Finding) []byte {
	return kv.Key(kv.SpaceBudget, []byte("report age"), log[:], []byte{byte(finding)})
}

func (l *Ledger) saveAge(log head.LogID, finding Finding, r lastReport) {
	var b kv.Batch
	b.Set(ageKey(log, finding), kv.Uint(min(r.age(), reportLife)))
	l.env.Store.WriteSync(&b)
}

// savedAge is how old a report was when this node stopped.
func (l *Ledger) savedAge(log head.LogID, finding Finding) (age time.Duration, saved bool) {
	stored, _ := l.env.Store.Get(ageKey(log, finding))
	if len(stored) != 8 {
		return 0, false
	}
	return time.Duration(min(binary.BigEndian.Uint64(stored), uint64(reportLife))), true
}

// saveAges keeps the age of each report on the disk, until it has lapsed.
func (l *Ledger) saveAges(ctx context.Context) {
	for clock.Sleep(ctx, savePause) {
		l.eachReport(func(finding Finding, r lastReport) {
			if age, _ := l.savedAge(entry.LogOf(r.key), finding); age < reportLife || r.stands() {
				l.saveAge(entry.LogOf(r.key), finding, r)
			}
		})
	}
}

func (l *Ledger) eachReport(visit func(Finding, lastReport)) {
	for _, log := range l.env.Directory.Get().Logs().All() {
		for finding := range Findings {
			if r := l.lastReport(log.ID(), finding); r.key != (feed.Key{}) {
				visit(finding, r)
			}
		}
	}
}

func (l *Ledger) serveReportAges(context.Context, string, struct{}) (ages []reportAge, err error) {
	l.eachReport(func(finding Finding, r lastReport) {
		if !r.made.IsZero() {
			ages = append(ages, reportAge{Key: r.key, Finding: finding, Age: time.Since(r.made), Presumed: r.presumed})
		}
	})
	return ages, nil
}

// checkReportAges asks about the reports on the disk, and then whenever one comes that is not fresh.
func (l *Ledger) checkReportAges(ctx context.Context) {
	l.eachReport(func(Finding, lastReport) { l.doubtsAge.Raise() })
	for {
		select {
		case <-l.doubtsAge:
		case <-ctx.Done():
			return
		}
		for left := ageRounds; left > 0; {
			if auditors, _ := l.Feed.Upstream(); len(auditors) > 0 {
				l.askReportAges(ctx, auditors)
				left--
			}
			if !clock.Sleep(ctx, agePause) {
				return
			}
		}
	}
}

func (l *Ledger) askReportAges(ctx context.Context, auditors []string) {
	ctx, cancel := context.WithTimeout(ctx, agePause)
	defer cancel()
	var asking sync.WaitGroup
	defer must.Wait(&asking)
	for _, name := range auditors {
		asking.Go(func() {
			ages, _ := reportAges.Call(ctx, l.env.Net, name, struct{}{}) // Without an answer, the date stands.
			for _, a := range ages {
				l.hearAge(a)
			}
		})
	}
}

func (l *Ledger) hearAge(a reportAge) {
	log := entry.LogOf(a.Key)
	if _, listed := l.env.Directory.Get().Logs().ByID(log); !listed || a.Finding >= Findings {
		return
	}
	l.with(log, func(p *page) {
		switch r, age := &p.reports[a.Finding], min(max(a.Age, 0), reportLife); {
		case CompareKeys(a.Key, r.key) < 0: // That auditor has missed the latest.
		case a.Presumed:
			r.presume(age)
		default:
			r.learn(age)
		}
	})
}
