package intake

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/must"
)

const (
	maxHeader = 8 << 10
	// To accept a connection is up to a quarter of the work of a hand-in.
	coresPerAcceptor = 4
	// oneWrite has room for an answer with the pollen and a few proofs. A second write costs as much as the first.
	oneWrite     = 16 << 10
	readTimeout  = 15 * time.Second // for a whole request
	writeTimeout = 15 * time.Second
	// idleTimeout outlasts nginx's 60 s, so that the proxy is the one to hang up.
	idleTimeout = 90 * time.Second
	// drainTimeout is how long requests may finish during a shutdown.
	drainTimeout = readTimeout + 5*time.Second
)

// Config says what Serve serves.
type Config struct {
	// Backend takes the hand-ins. Without one, every route goes to Other.
	Backend Backend
	// Elsewhere, if set, gets the tickets that the Backend does not know.
	Elsewhere Elsewhere
	// Other serves the remaining routes, one request at a time, so it must not
	// wait for anything but the disk. It is not told who asks.
	Other http.Handler
	// TrustedProxies are the front proxies whose X-Forwarded-For is believed.
	TrustedProxies []netip.Prefix
	// Memory and Cores are as in host.Env.
	Memory int64
	Cores  int
	// TLS, if not nil, turns on HTTPS, with session resumption.
	TLS     *tls.Config
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Serve answers clients on ln until ctx ends, lets the requests in flight
// finish, and returns nil. It closes ln. No call to the Backend outlasts it.
func Serve(ctx context.Context, ln net.Listener, config Config) error {
	work, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	f := newFront(work, config)
	var workers sync.WaitGroup
	defer must.Wait(&workers)
	f.startWorkers(&workers)

	bounded, server := newListener(ln, f.limits.connections, f.proxies, f.metrics.evicted.Inc), f.newServer()
	defer bounded.Close()
	defer context.AfterFunc(ctx, func() { _ = bounded.Close() })()
	var streams net.Listener = bounded
	if config.TLS != nil {
		secure := config.TLS.Clone()
		secure.NextProtos = []string{"http/1.1"}
		secure.DynamicRecordSizingDisabled = true // Each record is a write, and a part of an answer is of no use.
		streams = secureListener{bounded, secure}
	} else {
		bounded.porch = f.porch
	}
	var accepting sync.WaitGroup
	for range 1 + f.cores/coresPerAcceptor {
		accepting.Go(func() { _ = server.Serve(streams) }) // It ends once the listener is closed.
	}
	accepting.Wait()

	drain, cancel := context.WithTimeout(work, drainTimeout)
	defer cancel()
	_ = server.ShutdownWithContext(drain) // What is left is cut off.
	stopWork()
	bounded.closeAll()
	bounded.serving.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("serve clients: %w", net.ErrClosed)
}

func (f *front) newServer() *fasthttp.Server {
	return &fasthttp.Server{
		Handler: f.answer, HeaderReceived: vetHeader, ErrorHandler: failBadHTTP, ConnState: noteState,
		ReadBufferSize: maxHeader, WriteBufferSize: oneWrite,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		// The server would allocate a body by its declared length. The exchange reads all but the first byte.
		StreamRequestBody: true, MaxRequestBodySize: 1, DisablePreParseMultipartForm: true,
		// A connection has a buffer for writing only while it writes.
		ReduceMemoryUsage: true,
		// The collector scans the stack of each idle worker.
		MaxIdleWorkerDuration: time.Second,
		LazyRequestTime:       true, NoDefaultServerHeader: true, NoDefaultContentType: true, CloseOnShutdown: true,
		Logger: log.New(io.Discard, "", 0), // Its lines name clients.
	}
}

func (f *front) startWorkers(workers *sync.WaitGroup) {
	workers.Go(func() { f.reads.work(f.ctx, readParts, f.guard) })
	if f.desk == nil {
		return
	}
	workers.Go(func() { f.desk.readLate(f.ctx, f.guard) })
	for range f.cores {
		workers.Go(func() { f.desk.checks.work(f.ctx, 1, f.guard) })
		workers.Go(func() { f.desk.collects.work(f.ctx, 1, f.guard) })
	}
}
