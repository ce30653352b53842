package alert

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	lookPause = time.Second
	// calm is how long a log must show no sign before its episode is over.
	calm = time.Hour
	// notePause is how often an episode that goes on is written down.
	notePause = time.Minute
)

// The tables of the alerts' key space.
const (
	tableEpisodes = 'e' // kind and origin → episode
	tableOutbox   = 'o' // time and ID → letter
)

// Proofs is an auditor's means to back up what it says of a log.
type Proofs interface {
	// NewestEvidence is the latest proof that the log has forked.
	NewestEvidence(origin string) json.RawMessage
	// RateHeads and WithheldHeads are checkpoints that show its other faults.
	RateHeads(origin string) []string
	WithheldHeads(origin string) []string
}

// Watcher turns a node's findings into alerts, and delivers them.
type Watcher struct {
	env    host.Env
	status func() api.Status
	proofs Proofs
	outbox *outbox
	// told has, by origin, the last view of which the operator has heard all.
	told map[string]forkView
}

// episode is the latest of one kind for one log.
type episode struct {
	// LastSign is, for a fork, the time of the last alert.
	LastSign time.Time `json:"last_sign"`
	// Forks is how many pieces of evidence there were by then, and Newest the digest of the last.
	Forks  int    `json:"forks"`
	Newest string `json:"newest,omitempty"`
}

// New makes a Watcher, with the alerts that an earlier run did not deliver.
// A relay has no proofs, and raises alerts only about itself.
func New(env host.Env, status func() api.Status, proofs Proofs, sinks []Sink) *Watcher {
	return &Watcher{env: env, status: status, proofs: proofs, outbox: openOutbox(env, sinks), told: map[string]forkView{}}
}

// Run watches and delivers until ctx ends. Without sinks it notes nothing, so
// that an operator who adds one later still hears of a fork.
func (w *Watcher) Run(ctx context.Context) {
	if len(w.outbox.sinks) == 0 {
		return
	}
	var running sync.WaitGroup
	defer must.Wait(&running)
	for _, sink := range w.outbox.sinks {
		running.Go(func() { w.outbox.deliverTo(ctx, sink) })
	}
	for clock.Sleep(ctx, lookPause) {
		status := w.status()
		w.lookAtNode(status)
		for _, log := range status.Logs {
			if w.proofs != nil && !log.Distrusted {
				w.lookAtLog(log)
			}
		}
	}
}

func (w *Watcher) lookAtNode(status api.Status) {
	if status.Quiet {
		warning := status.QuietWarning()
		w.note(Quiet, api.LogStatus{}, calm, func(a *Alert) { a.Summary = warning.Title + " " + warning.Detail })
	}
	if status.Stuck == api.NoReceipts { // The want of a crowd raises Quiet, if it lasts.
		warning := status.StuckWarning()
		w.note(Stuck, api.LogStatus{}, calm, func(a *Alert) { a.Summary = warning.Title + " " + warning.Detail })
	}
	if status.Exposure.State == api.Dropping {
		w.note(Dropping, api.LogStatus{}, calm, func(a *Alert) { a.Summary = "Canaries are acknowledged and dropped. " + status.Answer() })
	}
	for _, problem := range status.Problems() {
		// Each cause has its own episode. What follows a colon is names, which come and go.
		cause, _, _ := strings.Cut(problem, ":")
		w.note(Problem, api.LogStatus{Origin: cause}, calm, func(a *Alert) {
			a.Log, a.Summary = api.LogStatus{}, "The node cannot do its job: "+problem+"."
		})
	}
}

func (w *Watcher) lookAtLog(log api.LogStatus) {
	if log.Forks > 0 {
		w.lookAtForks(log)
	}
	if log.OverBudget {
		w.note(OverBudget, log, calm, func(a *Alert) { a.Heads = w.proofs.RateHeads(log.Origin) })
	}
	if log.Withholding {
		// A log that relents for a moment needs that long to be withholding again.
		gap := calm + w.env.Directory.Get().Timing().Withholding
		w.note(Withholding, log, gap, func(a *Alert) { a.Heads = w.proofs.WithheldHeads(log.Origin) })
	}
}

// note records a sign, and raises an alert if the last was longer ago than gap.
func (w *Watcher) note(kind Kind, log api.LogStatus, gap time.Duration, complete func(*Alert)) {
	sign := episode{LastSign: clock.Now()}
	switch since := sign.LastSign.Sub(w.lastEpisode(kind, log.Origin).LastSign).Abs(); {
	case since >= gap:
		w.raise(kind, log, sign, complete)
	case since >= notePause:
		w.env.Store.WriteSync(noting(kind, log.Origin, sign))
	}
}

func (w *Watcher) raise(kind Kind, log api.LogStatus, e episode, complete func(*Alert)) {
	raised := newAlert(kind, w.env.Self, log, e.LastSign)
	self, _ := w.env.Directory.Get().Node(w.env.Self)
	raised.URL = self.URL
	complete(&raised)
	w.outbox.add(noting(kind, log.Origin, e), raised)
}

func episodeKey(kind Kind, origin string) []byte {
	return kv.Key(kv.SpaceAlert, []byte{tableEpisodes}, []byte(kind+" "), []byte(origin))
}

func (w *Watcher) lastEpisode(kind Kind, origin string) (last episode) {
	stored, _ := w.env.Store.Get(episodeKey(kind, origin))
	_ = json.Unmarshal(stored, &last) // With none, this is the first.
	return last
}

func noting(kind Kind, origin string, e episode) *kv.Batch {
	var batch kv.Batch
	batch.Set(episodeKey(kind, origin), encode(e))
	return &batch
}

func encode(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // Only this package's own types come here.
	}
	return encoded
}
