package ledger

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A report may look old only because this node's clock is wrong, or its author's. So a node then
// asks auditors for its age, which they have counted without a look at the date.

// reportAges gives the ages of the reports that an auditor knows to stand.
const reportAges peer.Method[struct{}, []reportAge] = "ledger.report-ages"

const (
	// News of a report that is so fresh by its date shows that the two clocks agree.
	freshReport = time.Minute
	// An auditor that is asked may itself still be asking the author.
	ageRounds = 3
	agePause  = 3 * time.Second
)

type reportAge struct {
	_   struct{} `cbor:",toarray"`
	Log head.LogID
	Age time.Duration
}

// KeepOwnReport stores a report that this auditor has just made.
func (l *Ledger) KeepOwnReport(log head.LogID, report feed.Entry) {
	l.noteAge(log, 0)
	l.KeepReports([]feed.Entry{report})
}

func (l *Ledger) noteAge(log head.LogID, age time.Duration) {
	if at := time.Now().Add(-max(age, 0)); age < reportLife {
		l.with(log, func(p *page) {
			if at.After(p.reported) {
				p.reported = at
			}
		})
	}
}

func (l *Ledger) serveReportAges(context.Context, string, struct{}) (ages []reportAge, err error) {
	for _, log := range l.env.Directory.Get().Logs().All() {
		l.with(log.ID(), func(p *page) {
			if age := time.Since(p.reported); age < reportLife {
				ages = append(ages, reportAge{Log: log.ID(), Age: age})
			}
		})
	}
	return ages, nil
}

// checkReportAges asks about the reports on the disk, and then whenever one comes that is not fresh.
func (l *Ledger) checkReportAges(ctx context.Context) {
	for _, log := range l.env.Directory.Get().Logs().All() {
		if l.reportKey(log.ID()) != (feed.Key{}) {
			l.doubtsAge.Raise()
		}
	}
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
	defer asking.Wait()
	for _, name := range auditors {
		asking.Go(func() {
			ages, _ := reportAges.Call(ctx, l.env.Net, name, struct{}{}) // Without an answer, the date stands.
			for _, a := range ages {
				if _, listed := l.env.Directory.Get().Logs().ByID(a.Log); listed {
					l.noteAge(a.Log, a.Age+agePause) // The reply may have taken that long.
				}
			}
		})
	}
}
