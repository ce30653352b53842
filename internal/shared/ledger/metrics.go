package ledger

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/api"
)

type metrics struct{ heads prometheus.Counter }

func newMetrics(env host.Env) metrics {
	return metrics{heads: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "treepollen_public_heads_total", Help: "Heads that became public on this node.",
	})}
}

// ShowAsMetrics makes gauges of the node's status.
func (l *Ledger) ShowAsMetrics(status func() api.Status) {
	l.env.Metrics.MustRegister(statusCollector{l, status})
}

// statusCollector shows the node's status as gauges.
type statusCollector struct {
	ledger *Ledger
	status func() api.Status
}

// Describe says nothing, which tells the registry that the logs may change.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value int64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("treepollen_"+name, help, nil, labels), prometheus.GaugeValue, float64(value))
	}
	number := map[bool]int64{true: 1}
	status := c.status()
	for _, log := range status.Logs {
		origin := prometheus.Labels{"origin": log.Origin}
		gauge("log_size", "The size of the branch that this node follows.", log.Size, origin)
		gauge("log_forks", "Pieces of evidence against the log.", int64(log.Forks), origin)
		gauge("log_distrusted", "1 while the directory marks the log as distrusted.", number[log.Distrusted], origin)
		gauge("log_unresolved_heads", "Public heads with no verdict.", int64(log.Unresolved), origin)
		gauge("log_heads_last_hour", "Public heads that the log signed in the last hour.", int64(log.HeadsLastHour), origin)
		gauge("log_over_budget", "1 while the log is reported for its head rate.", number[log.OverBudget], origin)
		gauge("log_over_budget_proven", "1 while signed times prove that report, and not only polls suggest it.", number[log.Rate == api.RateProven], origin)
		gauge("log_withholding", "1 while the log withholds proofs or tiles.", number[log.Withholding], origin)
		gauge("log_throttled", "1 while the log asks this auditor to slow down.", number[log.Throttled], origin)
		if status.Nodes != nil {
			gauge("log_rate_unknown", "1 while this auditor cannot tell whether the log keeps its budget.", number[log.Rate == api.RateUnknown], origin)
			for source, count := range map[string]int{"clients": log.FromClients, "polls": log.FromPolls} {
				labels := prometheus.Labels{"origin": log.Origin, "source": source}
				desc := prometheus.NewDesc("treepollen_log_received_heads_total", "Heads that reached this auditor, by source.", nil, labels)
				out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(count))
			}
		}
		gauge("log_poll_failing", "1 if the last poll of the log failed.", number[log.PollError != ""], origin)
	}
	var connected int64
	for _, peer := range status.Peers {
		connected += number[peer.Connected]
	}
	for _, role := range []string{"relay", "auditor"} {
		if heard, all := status.Heard(role, clock.Now()); all > 0 {
			gauge("nodes", "Nodes in the directory.", int64(all), prometheus.Labels{"role": role})
			gauge("nodes_heard", "Those of them that an auditor has heard lately.", int64(heard), prometheus.Labels{"role": role})
		}
	}
	collectExposure(status, out)
	gauge("quiet", "1 while there is too little traffic to expose a fork in time.", number[status.Quiet], nil)
	gauge("steady_peers", "Peers whose feeds this node streams.", int64(len(status.Peers)), nil)
	gauge("steady_peers_connected", "Those of them that answer.", connected, nil)
	gauge("forgers", "Peers that have sent a forgery since this node started.", int64(len(status.Forgers)), nil)
	gauge("caught_up", "1 once the node has caught up with its peers.", number[c.ledger.CaughtUp()], nil)
	gauge("store_bytes", "The size of the store on disk.", c.ledger.env.Store.Size(), nil)
}
