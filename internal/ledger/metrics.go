package ledger

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct{ heads, skipped prometheus.Counter }

func newMetrics(l *Ledger) metrics {
	factory := promauto.With(l.env.Metrics)
	l.env.Metrics.MustRegister(statusCollector{l})
	return metrics{
		heads: factory.NewCounter(prometheus.CounterOpts{
			Name: "treepollen_public_heads_total", Help: "Heads that became public on this node.",
		}),
		skipped: factory.NewCounter(prometheus.CounterOpts{
			Name: "treepollen_feed_skipped_total", Help: "Entries from peers that were past a quota or budget.",
		}),
	}
}

// statusCollector shows the node's status as gauges.
type statusCollector struct{ ledger *Ledger }

// Describe says nothing, which tells the registry that the logs may change.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value int64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("treepollen_"+name, help, nil, labels), prometheus.GaugeValue, float64(value))
	}
	number := map[bool]int64{true: 1}
	status := c.ledger.Status(c.ledger.CaughtUp())
	for _, log := range status.Logs {
		origin := prometheus.Labels{"origin": log.Origin}
		gauge("log_size", "The size of the branch that this node follows.", log.Size, origin)
		gauge("log_forks", "Pieces of evidence against the log.", int64(log.Forks), origin)
		gauge("log_unresolved_heads", "Public heads with no verdict.", int64(log.Unresolved), origin)
		gauge("log_heads_last_hour", "Public heads that the log signed in the last hour.", int64(log.HeadsLastHour), origin)
		gauge("log_over_budget", "1 while the log is reported for its head rate.", number[log.OverBudget], origin)
		gauge("log_withholding", "1 while the log withholds proofs or tiles.", number[log.Withholding], origin)
		gauge("log_poll_failing", "1 if the last poll of the log failed.", number[log.PollError != ""], origin)
	}
	var connected int64
	for _, peer := range status.Peers {
		connected += number[peer.Connected]
	}
	gauge("steady_peers", "Peers whose feeds this node streams.", int64(len(status.Peers)), nil)
	gauge("steady_peers_connected", "Those of them that answer.", connected, nil)
	gauge("forgers", "Peers that have sent a forgery since this node started.", int64(len(status.Forgers)), nil)
	gauge("caught_up", "1 once the node has caught up with its peers.", number[status.Ready], nil)
	gauge("store_bytes", "The size of the store on disk.", c.ledger.env.Store.Size(), nil)
}
