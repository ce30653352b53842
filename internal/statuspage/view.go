package statuspage

import (
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
)

// The overview shows a few items of each log, so that a storm from one log
// cannot bury another's fork. A log's own page shows more at a time.
const (
	overviewItems = 2
	pageItems     = 20
)

// selection is what a request asks for. With no log it is the overview.
type selection struct {
	log                  string
	afterFork, afterOpen feed.Key
}

// view is all that the template shows.
type view struct {
	api.Status
	Now      time.Time
	Cosigner string
	// Rows has every log, or only the selected one.
	Rows     []logView
	Selected bool
	// Forked and Suspect count logs, Connected peers and Unresolved heads.
	Forked, Suspect, Connected, Unresolved int
}

type logView struct {
	api.LogStatus
	ID     string
	Polled bool

	Evidence  []forkView
	Open      []openView
	NextForks string
	NextOpen  string
}

// openView is an unresolved head.
type openView struct {
	Size       int64
	Since      time.Time
	Checkpoint string
}

// Load is the share of the head budget in use, from 0 to 100.
func (l logView) Load() int { return min(100, (100*l.HeadsLastHour+l.HeadsPerHour-1)/l.HeadsPerHour) }

func (p *page) view(s selection) (v view, found bool) {
	d := p.env.Directory.Get()
	v = view{Status: p.ledger.Status(p.ledger.CaughtUp()), Now: clock.Now(), Selected: s.log != ""}
	if self, listed := d.Node(p.env.Self); listed {
		v.Cosigner = head.CosignerKey(self.Name, self.Key)
	}
	for _, peer := range v.Peers {
		if peer.Connected && !peer.CutOff {
			v.Connected++
		}
	}
	for _, status := range v.Logs {
		log, known := d.Logs().ByOrigin(status.Origin)
		if !known || v.Selected && log.ID().String() != s.log {
			continue
		}
		v.Rows = append(v.Rows, p.logView(log, status, s))
		v.Unresolved += status.Unresolved
		if status.Forks > 0 {
			v.Forked++
		} else if status.OverBudget || status.Withholding {
			v.Suspect++
		}
	}
	return v, !v.Selected || len(v.Rows) > 0
}

func (p *page) logView(log *head.Log, status api.LogStatus, s selection) logView {
	row, limit := logView{LogStatus: status, ID: log.ID().String(), Polled: log.URL != ""}, overviewItems
	if s.log != "" {
		limit = pageItems
	}
	// One more than is shown tells whether there is a next page.
	forks := p.ledger.Judge.Forks([]*head.Log{log}, s.afterFork, limit+1)
	if len(forks) > limit {
		forks, row.NextForks = forks[:limit], formatKey(forks[limit-1].Key)
	}
	for _, fork := range forks {
		if e, ok := p.verify(fork.JSON); ok {
			row.Evidence = append(row.Evidence, p.forkView(fork.Key, e))
		}
	}
	open := p.ledger.Judge.Unresolved(log.ID(), s.afterOpen, limit+1)
	if len(open) > limit {
		open, row.NextOpen = open[:limit], formatKey(open[limit-1])
	}
	for _, key := range open {
		record, _ := p.ledger.Feed.Get(key)
		if stamped, err := entry.Decode(record.Body); err == nil {
			row.Open = append(row.Open, openView{entry.SizeOf(key), time.Unix(record.Time, 0), string(stamped.Checkpoint)})
		}
	}
	return row
}
