package ledger

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/shared/api"
)

// collectExposure shows what canaries have found. Only a relay that drops gets a series of its own.
func collectExposure(status api.Status, out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("treepollen_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	seconds := status.Slowest().Seconds
	if seconds == 0 {
		seconds = math.NaN()
	}
	gauge("exposure_seconds", "How long canaries take: through this relay, or the slowest that lets them out. NaN if that is not known.", seconds, nil)
	if status.Nodes == nil {
		return
	}
	for _, state := range api.Outlooks() {
		gauge("exposure_relays", "Relays by what canaries show of them.", float64(len(status.Relays(state))), prometheus.Labels{"state": string(state)})
	}
	const help = "1 for each relay that acknowledges canaries and drops them. With none, a single 0."
	dropping := status.Relays(api.Dropping)
	for _, relay := range dropping {
		gauge("relay_drops", help, 1, prometheus.Labels{"relay": relay})
	}
	if dropping == nil {
		gauge("relay_drops", help, 0, nil)
	}
}
