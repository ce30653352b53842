package run

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/load"
)

// takeSpans plays the arrivals that late drivers pass on, until ctx ends.
func (m *machine) takeSpans(ctx context.Context) {
	listen, _ := m.Plan.SpanPort(m.Machine)
	if listen == "" {
		return
	}
	ln, err := new(net.ListenConfig).Listen(ctx, "tcp", listen)
	if err != nil {
		m.Log.Error("this driver can take no clients from others", "err", err)
		return
	}
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var span load.Span
		if json.NewDecoder(r.Body).Decode(&span) != nil || span.Share <= 0 || span.Share > 1 || m.clients.Take(r.Context(), span) != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(ln) // it ends at Close
}

// passSpan divides a span among the other drivers. A part whose fate is unknown is also played here, so the load never falls.
func (m *machine) passSpan(ctx context.Context, span load.Span) {
	m.Log.Warn("this driver is late, and passes clients on", "share", span.Share, "until", span.To.Sub(m.zero).Round(time.Second))
	span.Share /= float64(len(m.Plan.Drivers) - 1)
	var all sync.WaitGroup
	for _, driver := range m.Plan.Drivers {
		if driver == m.Machine {
			continue
		}
		all.Go(func() {
			_, url := m.Plan.SpanPort(driver)
			if _, err := call(ctx, probeClient, http.MethodPost, url, must.Get(json.Marshal(span))); err != nil {
				_ = m.clients.Take(ctx, span) // It fails only once the run is over.
			}
		})
	}
	all.Wait()
}
