package mix

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (m *Mix) registerMetrics() {
	with := promauto.With(m.env.Metrics)
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	gauge("treepollen_mix_seconds_since_crowd", "Seconds since the latest round, or crowd of this relay's own. Heads wait until the next.",
		func() float64 { return m.core.SinceCrowd(time.Now()).Seconds() })
	gauge("treepollen_mix_seconds_without_receipt", "Seconds since the crowd of the head that has waited longest for its receipt.",
		func() float64 { return m.backlog.LongestWait(time.Now()).Seconds() })
	gauge("treepollen_mix_backlog_heads", "Heads that have had their crowd and have no receipt, but for spare and urgent ones.",
		func() float64 { return float64(m.Load().Waiting) })
	gauge("treepollen_mix_spare_heads", "Heads that got retry, have had their crowd and have no receipt.",
		func() float64 { return float64(m.Load().Spare) })
	gauge("treepollen_mix_pace_heads_per_second", "The pace of the road that admission goes by.",
		func() float64 { return m.Load().Pace })
	m.handedIn = with.NewCounter(prometheus.CounterOpts{Name: "treepollen_mix_heads_total", Help: "Heads of hand-ins that did not end at the door."})
	m.receipts = with.NewCounter(prometheus.CounterOpts{Name: "treepollen_mix_receipts_total", Help: "This relay's own heads that have got a receipt."})
}
