package intake

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/internal/shared/api"
)

// metrics have no label that a client can choose, or that tells clients apart.
type metrics struct {
	handIns, heads *prometheus.CounterVec
	// The counters of the fast path and of an overload are looked up once.
	answeredOK, durable prometheus.Counter
	answeredBusy, retry prometheus.Counter
	verified, shed      prometheus.Counter
	evicted, dropped    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	named := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "treepollen", Subsystem: "intake", Name: name, Help: help}
	}
	m := &metrics{
		handIns:  factory.NewCounterVec(named("hand_ins_total", "Hand-ins, by HTTP status."), []string{"code"}),
		heads:    factory.NewCounterVec(named("heads_total", "Heads handed in, by status or reason for refusal."), []string{"result"}),
		verified: factory.NewCounter(named("verified_heads_total", "Heads that missed the table of settled heads and were checked.")),
		shed:     factory.NewCounter(named("shed_heads_total", "Heads answered with retry because a queue was full.")),
		dropped:  factory.NewCounter(named("dropped_batches_total", "Batches of up to eight heads that got retry unread, and found no room to wait.")),
		evicted:  factory.NewCounter(named("evicted_connections_total", "Connections closed to make room for new ones.")),
	}
	m.answeredOK = m.handIns.WithLabelValues("200")
	m.durable = m.heads.WithLabelValues(api.Durable)
	m.answeredBusy = m.handIns.WithLabelValues("503")
	m.retry = m.heads.WithLabelValues(api.Retry)
	return m
}

func (m *metrics) countHandIn(x *exchange) {
	durable := 0
	for i := range x.items {
		switch result := &x.items[i].result; result.Status {
		case api.Durable:
			durable++
		case api.Retry:
			m.retry.Inc()
		case api.Refused:
			m.heads.WithLabelValues(result.Reason).Inc()
		}
	}
	m.durable.Add(float64(durable))
	switch x.status {
	case 200:
		m.answeredOK.Inc()
	case 503:
		m.answeredBusy.Inc()
	default:
		m.handIns.WithLabelValues(strconv.Itoa(x.status)).Inc()
	}
}
