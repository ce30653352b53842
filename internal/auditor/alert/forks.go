package alert

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
)

// forkView is what must change before a log's evidence can have changed.
type forkView struct {
	forks     int
	directory uint64
}

// lookAtForks raises an alert for evidence that came after the last one, at most once in calm.
// The count alone cannot tell: it falls when a key leaves the directory with its evidence.
func (w *Watcher) lookAtForks(log api.LogStatus) {
	view := forkView{log.Forks, w.env.Directory.Get().Serial()}
	if w.told[log.Origin] == view {
		return
	}
	last, now := w.lastEpisode(Fork, log.Origin), clock.Now()
	if now.Sub(last.LastSign).Abs() < calm {
		return
	}
	w.told[log.Origin] = view
	evidence := w.proofs.NewestEvidence(log.Origin)
	next := episode{LastSign: now, Forks: log.Forks, Newest: digest(evidence)}
	// Store format 2 kept only the count.
	if log.Forks > last.Forks || next.Newest != last.Newest && (last.Newest != "" || log.Forks != last.Forks) {
		w.raise(Fork, log, next, func(a *Alert) { a.Evidence = evidence })
	} else if next.LastSign = last.LastSign; next != last {
		w.env.Store.WriteSync(noting(Fork, log.Origin, next))
	}
}

func digest(evidence json.RawMessage) string { return fmt.Sprintf("%x", sha256.Sum256(evidence)) }
