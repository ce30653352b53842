package alert

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
)

const (
	firstRetry = time.Second
	maxRetry   = 15 * time.Minute
)

// outbox holds the alerts that some sink has yet to take.
type outbox struct {
	env        host.Env
	sinks      []Sink
	deliveries *prometheus.CounterVec

	mu      sync.Mutex
	letters []*letter // The oldest first.
}

type letter struct {
	Alert Alert `json:"alert"`
	// TakenBy names sinks.
	TakenBy []string `json:"taken_by"`
}

func (l *letter) key() []byte {
	return kv.Key(kv.SpaceAlert, []byte{tableOutbox}, kv.Uint(l.Alert.Time.Unix()), []byte(l.Alert.ID))
}

func openOutbox(env host.Env, sinks []Sink) *outbox {
	o := &outbox{env: env, sinks: sinks}
	prefix := kv.Key(kv.SpaceAlert, []byte{tableOutbox})
	env.Store.Scan(prefix, kv.End(prefix), func(_, value []byte) bool {
		if l := new(letter); json.Unmarshal(value, l) == nil {
			o.letters = append(o.letters, l)
		}
		return true
	})
	factory := promauto.With(env.Metrics)
	o.deliveries = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "treepollen_alert_deliveries_total", Help: "Attempts to deliver an alert, by sink and result.",
	}, []string{"sink", "result"})
	for _, sink := range sinks {
		// A counter that appeared only with its first failure would show no increase.
		o.deliveries.WithLabelValues(sink.Name(), "failed")
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "treepollen_alerts_undelivered", Help: "Deliveries of alerts that have yet to succeed.",
	}, func() (count float64) {
		for _, sink := range sinks {
			count += float64(len(o.waitingFor(sink)))
		}
		return count
	})
	return o
}

// add stores an alert together with what batch holds.
func (o *outbox) add(batch *kv.Batch, a Alert) {
	l := &letter{Alert: a}
	batch.Set(l.key(), encode(l))
	o.env.Store.WriteSync(batch)
	o.env.Log.Warn("raised an alert", "id", a.ID, "kind", a.Kind, "origin", a.Log.Origin)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.letters = append(o.letters, l)
}

func (o *outbox) waitingFor(sink Sink) []*letter {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(o.letters), func(l *letter) bool { return slices.Contains(l.TakenBy, sink.Name()) })
}

func (o *outbox) markTaken(l *letter, by Sink) {
	o.mu.Lock()
	defer o.mu.Unlock()
	l.TakenBy = append(l.TakenBy, by.Name())
	var batch kv.Batch
	if slices.ContainsFunc(o.sinks, func(s Sink) bool { return !slices.Contains(l.TakenBy, s.Name()) }) {
		batch.Set(l.key(), encode(l))
	} else {
		batch.Delete(l.key())
		o.letters = slices.DeleteFunc(o.letters, func(other *letter) bool { return other == l })
	}
	o.env.Store.WriteSync(&batch)
}

// retry is one letter's backoff at one sink.
type retry struct {
	pause time.Duration
	due   time.Time
}

// deliverTo serves one sink. Each letter has its own backoff, so one that the
// sink always refuses does not hold up the others.
func (o *outbox) deliverTo(ctx context.Context, sink Sink) {
	retries := map[*letter]retry{}
	for clock.Sleep(ctx, lookPause) {
		for _, l := range o.waitingFor(sink) {
			r := retries[l]
			if time.Now().Before(r.due) {
				continue
			}
			err := Send(ctx, sink, l.Alert)
			if err == nil {
				o.markTaken(l, sink)
				delete(retries, l)
				o.deliveries.WithLabelValues(sink.Name(), "delivered").Inc()
				o.env.Log.Info("delivered an alert", "id", l.Alert.ID, "sink", sink.Name())
				continue
			}
			if ctx.Err() != nil {
				return
			}
			pause := min(max(2*r.pause, firstRetry), maxRetry)
			retries[l] = retry{pause: pause, due: time.Now().Add(pause)}
			o.deliveries.WithLabelValues(sink.Name(), "failed").Inc()
			o.env.Log.Error("could not deliver an alert", "id", l.Alert.ID, "sink", sink.Name(), "next_in", pause, "err", err)
		}
	}
}
