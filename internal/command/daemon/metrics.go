package daemon

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/directory"
)

// registerMetrics adds what only the process knows. Each mechanism has its own.
func (n *node) registerMetrics(ready func() bool) {
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), timing.Histograms, peer.MethodFrames)
	gauge := func(name, help string, value func() float64) {
		n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "treepollen_" + name, Help: help}, value))
	}
	counter := func(name, help string, count *atomic.Int64) {
		n.registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "treepollen_" + name, Help: help}, func() float64 { return float64(count.Load()) }))
	}
	counter("peer_sent_frames_total", "Frames sent to other nodes.", &peer.SentFrames)
	counter("peer_sent_bytes_total", "Bytes in the frames sent to other nodes.", &peer.SentBytes)
	counter("store_syncs_total", "Syncs of the store's files and folder.", &kv.Syncs)
	gauge("directory_serial", "Serial number of the directory in use.", func() float64 { return float64(n.live.Get().Serial()) })
	gauge("ready", "1 while /readyz answers 200.", func() float64 {
		if ready() {
			return 1
		}
		return 0
	})
	if n.self.Role == directory.Relay {
		gauge("disk_budget_bytes", "The size of the store at which the relay folds heads early.", func() float64 {
			return float64(n.env.Budget())
		})
	}
	if c := n.ports.certificate; c != nil {
		gauge("certificate_expiry_timestamp_seconds", "When the public port's certificate expires.", func() float64 {
			return float64(c.current.Load().Leaf.NotAfter.Unix())
		})
	}
}
