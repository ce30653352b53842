package intake

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	readTimeout  = 15 * time.Second // for a whole request
	writeTimeout = 15 * time.Second
	// drainTimeout is how long requests may finish during a shutdown.
	drainTimeout = 3 * time.Second
)

// Config says what Serve serves.
type Config struct {
	// Backend takes the hand-ins. Without one, every route goes to Other.
	Backend Backend
	// Other serves the remaining routes. It is not told who asks.
	Other http.Handler
	// TrustedProxies are the front proxies whose X-Forwarded-For is believed.
	TrustedProxies []netip.Prefix
	// TLS, if not nil, turns on HTTPS, with session resumption.
	TLS     *tls.Config
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// A server is the state that all connections share.
type server struct {
	desk    *desk // nil without a backend
	other   http.Handler
	proxies proxies
	memory  *quota
	metrics *metrics
	log     *slog.Logger
}

func newServer(config Config) *server {
	s := &server{
		other:   config.Other,
		proxies: config.TrustedProxies,
		memory:  newQuota(messageMemory),
		metrics: newMetrics(config.Metrics),
		log:     config.Log,
	}
	if config.Backend != nil {
		s.desk = newDesk(config.Backend, s.metrics)
	}
	if s.other == nil {
		s.other = http.NotFoundHandler()
	}
	if s.log == nil {
		s.log = slog.New(slog.DiscardHandler)
	}
	return s
}

// Serve answers clients on ln until ctx ends, lets the requests in flight
// finish, and returns nil. It closes ln. No call to the Backend outlasts it.
func Serve(ctx context.Context, ln net.Listener, config Config) error {
	defer ln.Close()
	s := newServer(config)
	work, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWork()
	if err := s.startWorkers(work, &workers); err != nil {
		return err
	}

	bounded := newListener(ln, maxConnections, s.proxies, s.metrics.evicted.Inc)
	workers.Go(func() { bounded.sweep(work) })
	f := &front{server: s, ctx: work}
	if config.TLS != nil {
		f.tls = config.TLS.Clone()
		f.tls.NextProtos = []string{"http/1.1"}
	}
	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	var conns sync.WaitGroup
	c, err := bounded.accept()
	for ; err == nil; c, err = bounded.accept() {
		accepted := c
		conns.Go(func() { f.serveConn(accepted) })
	}

	bounded.stop()
	cutOff := time.AfterFunc(drainTimeout, func() {
		stopWork()
		bounded.closeAll()
	})
	defer cutOff.Stop()
	conns.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("serve clients: %w", err)
}

// startWorkers gives the gate one worker for each core.
func (s *server) startWorkers(ctx context.Context, workers *sync.WaitGroup) error {
	if s.desk == nil {
		return nil
	}
	workers.Go(func() { s.desk.readLeftovers(ctx) })
	const maxWorkers = 8
	for range min(runtime.GOMAXPROCS(0), maxWorkers) {
		y, err := newYielder()
		if err != nil {
			return err
		}
		workers.Go(func() {
			defer y.close()
			s.desk.gate.work(ctx, y.yield)
		})
	}
	return nil
}
