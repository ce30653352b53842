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
	// The guard compresses with less memory.
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return serveHTTP(ctx, n.ports.private, nil, newGuard(nil), mux, n.log)
}
