package alert

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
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

// Source is the auditor that is watched.
type Source interface {
	Status() api.Status
	// NewestEvidence is the latest proof that the log has forked.
	NewestEvidence(origin string) json.RawMessage
}

// Watcher turns an auditor's findings into alerts, and delivers them.
type Watcher struct {
	env    host.Env
	source Source
	outbox *outbox
}

// episode is the latest of one kind for one log.
type episode struct {
	LastSign time.Time `json:"last_sign"`
	// Forks is how many pieces of evidence there were by then.
	Forks int `json:"forks"`
}

// New makes a Watcher, with the alerts that an earlier run did not deliver.
func New(env host.Env, source Source, sinks []Sink) *Watcher {
	return &Watcher{env: env, source: source, outbox: openOutbox(env, sinks)}
}

// Run watches and delivers until ctx ends. Without sinks it notes nothing, so
// that an operator who adds one later still hears of a fork.
func (w *Watcher) Run(ctx context.Context) {
	if len(w.outbox.sinks) == 0 {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	for _, sink := range w.outbox.sinks {
		running.Go(func() { w.outbox.deliverTo(ctx, sink) })
	}
	for clock.Sleep(ctx, lookPause) {
		for _, log := range w.source.Status().Logs {
			w.look(log)
		}
	}
}

func (w *Watcher) look(log api.LogStatus) {
	if log.Forks > 0 {
		w.note(Fork, log, calm)
	}
	if log.OverBudget {
		w.note(OverBudget, log, calm)
	}
	if log.Withholding {
		// After a restart, the judge needs that long to see it again.
		w.note(Withholding, log, calm+w.env.Directory.Get().Timing().Withholding)
	}
}

// note records a sign, and raises an alert if the last was longer ago than gap.
func (w *Watcher) note(kind Kind, log api.LogStatus, gap time.Duration) {
	key := kv.Key(kv.SpaceAlert, []byte{tableEpisodes}, []byte(kind+" "), []byte(log.Origin))
	var last episode
	stored, _ := w.env.Store.Get(key)
	_ = json.Unmarshal(stored, &last) // With none, this is the first.

	now := clock.Now()
	since := now.Sub(last.LastSign).Abs()
	// A fork stays proven for good, so only more evidence is a new sign.
	if kind == Fork && log.Forks <= last.Forks || kind != Fork && since < notePause {
		return
	}
	var batch kv.Batch
	batch.Set(key, encode(episode{LastSign: now, Forks: log.Forks}))
	if since < gap {
		w.env.Store.WriteSync(&batch)
		return
	}
	raised := newAlert(kind, w.env.Self, log, now)
	self, _ := w.env.Directory.Get().Node(w.env.Self)
	raised.URL = self.URL
	if kind == Fork {
		raised.Evidence = w.source.NewestEvidence(log.Origin)
	}
	w.outbox.add(&batch, raised)
}

func encode(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // Only this package's own types come here.
	}
	return encoded
}
