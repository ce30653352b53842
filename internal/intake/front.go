package intake

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"

	"keelstone.example/treepollen/internal/api"
)

// A front speaks HTTP, on net/http.
type front struct {
	*server
	ctx  context.Context
	http *http.Server
}

type connKey struct{}

func (s *server) newFront(ctx context.Context) *front {
	f := &front{server: s, ctx: ctx}
	f.http = &http.Server{
		Handler:        f,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: 8 << 10,
		ErrorLog:       log.New(io.Discard, "", 0), // its lines name client addresses
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, connOf(c))
		},
	}
	return f
}

func (f *front) serve(ln net.Listener) error { return f.http.Serve(ln) }

func (f *front) drain() { _ = f.http.Shutdown(context.Background()) }

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path := r.URL.Path
	switch {
	case f.desk != nil && path == api.PollenPath && r.Method == http.MethodGet:
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = w.Write(f.desk.snapshot().checkpoints)
	case f.desk != nil && r.Method == http.MethodPost && (path == api.PollinatePath || path == honeybeePath || path == gossipPath):
		f.handIn(w, r)
	default:
		r.RemoteAddr = ""
		f.other.ServeHTTP(w, r)
	}
}

func (f *front) handIn(w http.ResponseWriter, r *http.Request) {
	var forwardedFor [][]byte
	for _, line := range r.Header["X-Forwarded-For"] {
		forwardedFor = append(forwardedFor, []byte(line))
	}
	x := newExchange(f.proxies.client(r.Context().Value(connKey{}).(*conn).peer, forwardedFor), f.memory)
	defer x.release()
	switch {
	case r.ContentLength > api.MaxBody:
		x.failTooLarge()
	case !x.readBody(r.Body):
	case r.URL.Path == api.PollinatePath:
		f.desk.pollinate(f.ctx, x, r.URL.RawQuery != "" && r.URL.Query().Get("pollen") == "1")
	default:
		f.desk.pollinateCT(f.ctx, x)
	}
	x.holdAnswer()
	f.metrics.countHandIn(x)
	w.Header().Set("Content-Type", x.contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(x.answer)))
	if x.status == http.StatusServiceUnavailable || x.status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(x.status)
	_, _ = w.Write(x.answer)
}
