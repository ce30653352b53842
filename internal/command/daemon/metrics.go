package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"keelstone.example/treepollen/internal/shared/directory"
)

// registerMetrics adds what only the process knows. Each mechanism has its own.
func (n *node) registerMetrics(ready func() bool) {
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value func() float64) {
		n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "treepollen_" + name, Help: help}, value))
	}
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
