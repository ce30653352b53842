package observe

import (
	"bytes"
	"context"
	"encoding/json"
	"net/url"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

func (w *watcher) pollStatus(ctx context.Context) {
	var status struct {
		Ready bool
		Logs  []struct {
			Origin      string
			Forks       int
			OverBudget  bool `json:"over_budget"`
			Withholding bool
		}
	}
	w.statusAsked = time.Now()
	body, err := w.get(ctx, "/v1/status", nil)
	if err != nil {
		w.lastStatus = nil
		return
	}
	if bytes.Equal(body, w.lastStatus) || json.Unmarshal(body, &status) != nil {
		return
	}
	if w.lastStatus == nil {
		// The node may be back with a new disk, and as many pieces of evidence as before, but others.
		for _, view := range w.logs {
			view.forksRead, view.forksCursor = 0, ""
		}
	}
	w.lastStatus = body
	for _, l := range status.Logs {
		if w.logs[l.Origin] == nil {
			w.logs[l.Origin] = &logView{}
		}
		now := record.Status{Node: w.node.Name, Origin: l.Origin, CatchingUp: !status.Ready, Forks: l.Forks, OverBudget: l.OverBudget, Withholding: l.Withholding}
		if view := w.logs[l.Origin]; view.status != now {
			view.status = now
			now.At = time.Now()
			w.record.Status(now)
		}
	}
}

// pollForks reads a log's evidence because the count changed. New pieces may
// be anywhere in the list, but the last page is the cheap place to look first.
// In a storm of forks the watcher rests in proportion, to spare the auditor.
func (w *watcher) pollForks(ctx context.Context, log *logView) {
	began := time.Now()
	cursor, fresh, err := w.readForks(ctx, log.status.Origin, log.forksCursor)
	if log.forksCursor != "" && (err != nil || fresh != log.status.Forks-log.forksRead) {
		cursor, _, err = w.readForks(ctx, log.status.Origin, "")
	}
	if err == nil {
		log.forksRead, log.forksCursor = log.status.Forks, cursor
		log.restUntil = time.Now().Add(2 * time.Since(began))
	}
}

func (w *watcher) readForks(ctx context.Context, origin, after string) (cursor string, fresh int, err error) {
	cursor, err = w.pages(ctx, "/v1/forks", url.Values{"origin": {origin}}, after, func(p page) bool {
		fresh += w.noteForks(p)
		return true
	})
	return cursor, fresh, err
}

func (w *watcher) noteForks(p page) int {
	evidence := make([][]byte, len(p.Forks))
	for i := range p.Forks {
		evidence[i] = p.Forks[i]
	}
	return w.note(record.ViaForks, "", evidence)
}
