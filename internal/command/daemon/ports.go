package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	readTime = 30 * time.Second
	// drainTime is how long requests under way may take once a server stops.
	drainTime = readTime + 5*time.Second
	// StopTime is how long a supervisor must let a node take to stop.
	StopTime = drainTime + 25*time.Second
)

// ports are opened before the store, so that a wrong setting fails at once.
type ports struct {
	public, peer net.Listener
	private      net.Listener // nil if turned off
	certificate  *certificate // nil for plain HTTP
}

func openPorts(folder *nodedir.Folder) (*ports, error) {
	certificate, err := loadCertificate(folder)
	if err != nil {
		return nil, err
	}
	listen := func(open func(network, addr string) (net.Listener, error), key, addr string) net.Listener {
		if err != nil || addr == "" {
			return nil
		}
		listener, cause := open("tcp", addr)
		if cause != nil {
			err = folder.Blame(key, cause)
		}
		return listener
	}
	p := &ports{
		public:      listen(peer.Listen, "listen", folder.Config.Listen),
		peer:        listen(peer.Listen, "peer_listen", folder.Config.PeerListen),
		private:     listen(net.Listen, "metrics_listen", loopbackByDefault(folder.Config.MetricsListen)),
		certificate: certificate,
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func loopbackByDefault(addr string) string {
	if strings.HasPrefix(addr, ":") {
		return "127.0.0.1" + addr
	}
	return addr
}

func (p *ports) close() {
	for _, listener := range []net.Listener{p.public, p.peer, p.private} {
		if listener != nil {
			listener.Close()
		}
	}
}

// serveHTTP serves until ctx ends. Once it returns, no handler runs, so the
// store may be closed.
func serveHTTP(ctx context.Context, listener net.Listener, config *tls.Config, g *guard, handler http.Handler, log *slog.Logger) error {
	var connections sync.WaitGroup
	server := &http.Server{
		Handler:           logPanics(g.wrap(handler), log),
		ConnContext:       g.open,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       readTime,
		WriteTimeout:      time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    4 << 10, // The server allows 4 KiB more. Tiny fields take thirty times their bytes.
		// net/http's own messages name the client's address.
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connections.Add(1)
			case http.StateClosed, http.StateHijacked:
				g.close(conn)
				connections.Done()
			}
		},
	}
	if config != nil {
		listener = tls.NewListener(listener, config)
	}
	ended := make(chan error, 1)
	connections.Go(func() { ended <- server.Serve(listener) })

	var failure error
	select {
	case err := <-ended:
		failure = fmt.Errorf("serving on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.Background(), drainTime)
	defer cancel()
	if server.Shutdown(drain) != nil {
		failure = cmp.Or(failure, server.Close())
	}
	connections.Wait()
	return failure
}

func logPanics(handler http.Handler, log *slog.Logger) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if cause := recover(); cause != nil {
				log.Error("a handler panicked", "cause", cause, "stack", string(debug.Stack()))
				panic(http.ErrAbortHandler)
			}
		}()
		handler.ServeHTTP(w, r)
	})
}
