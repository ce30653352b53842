package daemon

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keelstone.example/treepollen/internal/directory"
)

func newRegistry(live *directory.Live) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "treepollen_directory_serial", Help: "Serial number of the directory in use.",
		}, func() float64 { return float64(live.Get().Serial()) }),
	)
	return registry
}

// servePrivate serves metrics and profiles. Both show how busy a relay is from
// moment to moment, which is why they are not on the public port.
func (n *node) servePrivate(ctx context.Context) error {
	if n.ports.private == nil {
		return nil
	}
	mux := http.NewServeMux()
	// A gzip writer costs more memory than an idle node's metrics are worth.
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return serveHTTP(ctx, n.ports.private, nil, mux, n.log)
}
