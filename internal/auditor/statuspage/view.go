package statuspage

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/page"
)

// The overview shows a few items of each log, so that a storm from one log
// cannot bury another's fork. A log's own page shows more at a time.
const (
	overviewItems = 2
	pageItems     = 20
	// Beyond overviewLogs, it lists only the logs with something to report.
	overviewLogs = 20
)

// selection is what a request asks for. With no log it is the overview.
type selection struct {
	log                  string
	afterFork, afterOpen feed.Key
}

// view is all that the template shows.
type view struct {
	page.Summary
	Cosigner string
	// Rows has every log, or only the selected one.
	Rows []logView
	// Table has the rows that are listed, and leaves out CalmLogs.
	Table      []logView
	CalmLogs   int
	Amiss      []nodeGroup
	Chart      chart
	Selected   bool
	Unresolved int
	Roll       []roleView
	AllNodes   bool
	// AfterOpen is where the list of unresolved heads begins, as the request gave it.
	AfterOpen string
}

// roleView is the roll of the relays, or of the auditors.
type roleView struct {
	Role                   string
	Well, Troubled, Silent []api.NodeStatus
}

// Heard counts the nodes that are not silent.
func (r roleView) Heard() int { return len(r.Well) + len(r.Troubled) }

// All counts the nodes.
func (r roleView) All() int { return r.Heard() + len(r.Silent) }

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

// IsCalm reports whether there is nothing to say against the log.
func (l logView) IsCalm() bool {
	return l.Forks+l.Unresolved == 0 && !l.OverBudget && !l.Withholding && !l.Throttled && l.PollError == ""
}

// Load is the share of the head budget in use, from 0 to 100.
func (l logView) Load() int { return min(100, (100*l.HeadsLastHour+l.HeadsPerHour-1)/l.HeadsPerHour) }

func (p *site) view(s selection) (v view, found bool) {
	d := p.env.Directory.Get()
	status := p.status()
	if s.log != "" {
		status.Logs = slices.DeleteFunc(status.Logs, func(l api.LogStatus) bool {
			log, known := d.Logs().ByOrigin(l.Origin)
			return !known || log.ID().String() != s.log && l.Origin != s.log
		})
	}
	v = view{Summary: page.Summarize(status), Selected: s.log != "", Roll: []roleView{{Role: "relay"}, {Role: "auditor"}}}
	v.Still = v.Selected && len(v.Forked) > 0 // It cannot get worse.
	v.Amiss, v.Chart = amiss(v.Nodes, v.Now), chartOf(p.history(), v.Now)
	if self, listed := d.Node(p.env.Self); listed {
		v.Cosigner = head.CosignerKey(self.Name, self.Key)
	}
	for _, node := range v.Nodes {
		for i := range v.Roll {
			switch role := &v.Roll[i]; {
			case role.Role != node.Role:
			case node.Silent(v.Now):
				role.Silent = append(role.Silent, node)
			case v.Fault(node).rank > 0:
				role.Troubled = append(role.Troubled, node)
			default:
				role.Well = append(role.Well, node)
			}
		}
	}
	for _, role := range v.Roll {
		slices.SortStableFunc(role.Troubled, func(a, b api.NodeStatus) int { return v.Fault(a).rank - v.Fault(b).rank })
	}
	for _, status := range v.Logs {
		if log, known := d.Logs().ByOrigin(status.Origin); known {
			row := p.logView(log, status, s)
			v.Rows, v.Unresolved = append(v.Rows, row), v.Unresolved+row.Unresolved
		}
	}
	return v, !v.Selected || len(v.Rows) > 0
}

func (v *view) fillTable(all bool) {
	for i, row := range v.Rows {
		if all || i < overviewLogs || !row.IsCalm() {
			v.Table = append(v.Table, row)
		}
	}
	v.CalmLogs = len(v.Rows) - len(v.Table)
}

func (p *site) logView(log *head.Log, status api.LogStatus, s selection) logView {
	row, limit := logView{LogStatus: status, ID: log.ID().String(), Polled: log.URL != ""}, overviewItems
	if s.log != "" {
		limit = pageItems
	}
	// One more than is shown tells whether there is a next page.
	forks := p.judge.Forks([]*head.Log{log}, s.afterFork, limit+1)
	if status.Forks == 0 { // The banners know of none. The next reload shows it.
		forks = nil
	}
	if len(forks) > limit {
		forks, row.NextForks = forks[:limit], formatKey(forks[limit-1].Key)
	}
	for _, fork := range forks {
		if e, ok := p.verify(fork.JSON); ok {
			row.Evidence = append(row.Evidence, p.forkView(fork.Key, e))
		}
	}
	open := p.judge.Unresolved(log.ID(), s.afterOpen, limit+1)
	if len(open) > limit {
		open, row.NextOpen = open[:limit], formatKey(open[limit-1])
	}
	for _, key := range open {
		record, _ := p.judge.Feed.Get(key)
		if stamped, err := entry.Decode(record.Body); err == nil {
			row.Open = append(row.Open, openView{entry.SizeOf(key), time.Unix(record.Time, 0), string(stamped.Checkpoint)})
		}
	}
	// Heads have come and gone since the status was taken.
	if row.Unresolved = max(row.Unresolved, len(row.Open)); row.NextOpen == "" && s.afterOpen == (feed.Key{}) {
		row.Unresolved = len(row.Open)
	}
	return row
}
