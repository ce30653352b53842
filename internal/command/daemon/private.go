package daemon

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// servePrivate serves metrics, profiles and a relay's own page. All show how busy a relay is from
// moment to moment, which is why they are not on the public port.
func (n *node) servePrivate(ctx context.Context, page http.Handler) error {
	if n.ports.private == nil {
		return nil
	}
	mux := http.NewServeMux()
	if page != nil {
		mux.Handle("GET /{$}", page)
	}
	// A gzip writer costs more memory than an idle node's metrics are worth.
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	g := newGuard(nil)
	g.neverCompresses = true
	return serveHTTP(ctx, n.ports.private, nil, g, mux, n.log)
}
