package intake

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/api"
)

// A front turns HTTP requests into exchanges.
type front struct {
	*server
	// ctx ends when requests in flight have to give up.
	ctx context.Context
	tls *tls.Config // nil for plain HTTP
}

// answer serves a request that has begun to arrive, and reports whether its connection takes another.
func (f *front) answer(r *request) bool {
	client, err := r.conn.peer, r.readHeader()
	if err == nil && f.proxies.trust(client) {
		client = f.proxies.client(client, r.header.PeekAll("X-Forwarded-For"))
	}
	x := newExchange(client, f.memory)
	defer x.release()
	if err != nil {
		failBadHTTP(r, x, err)
	} else {
		f.route(r, x)
	}
	r.hangUp = r.hangUp || r.conn.listener.stopping.Load()
	return r.send(x) == nil && !r.hangUp
}

func failBadHTTP(r *request, x *exchange, err error) {
	status, cause := http.StatusBadRequest, "the request is not valid HTTP/1.1"
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		status, cause = http.StatusRequestHeaderFieldsTooLarge, "the request's header is larger than 8 KiB"
	} else if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		status, cause = http.StatusRequestTimeout, "the request came too slowly"
	}
	x.fail(status, cause)
	r.abandon()
}

func (f *front) route(r *request, x *exchange) {
	defer f.recoverPanic(func() {
		x.fail(http.StatusInternalServerError, "internal error")
		r.abandon()
	})
	path := r.uri.Path()
	native := string(path) == api.PollinatePath
	takesHeads := f.desk != nil && (native || string(path) == honeybeePath || string(path) == gossipPath)
	switch {
	case takesHeads && r.header.IsPost():
		f.handIn(r, x, native)
	case !readBody(r, x):
	case takesHeads:
		x.failMethod("POST")
	case f.desk == nil || string(path) != api.PollenPath:
		serveOther(f.ctx, f.other, &r.header, x)
		x.holdAnswer()
	case r.header.IsGet() || r.header.IsHead():
		x.status, x.contentType = http.StatusOK, "text/plain; charset=utf-8"
		x.answer = append(x.answer, f.desk.snapshot().checkpoints...)
		x.holdAnswer()
	default:
		x.failMethod("GET, HEAD")
	}
}

func (f *front) handIn(r *request, x *exchange, native bool) {
	x.suspect = r.conn.suspect
	switch declared := r.declared(); {
	case declared > maxPooled && declared <= api.MaxBody && f.desk.refuseFlooder(x):
		if _, err := io.Copy(io.Discard, r.body()); err != nil || !r.finishBody() {
			r.abandon()
		}
	case !readBody(r, x):
	case len(x.body) > maxPooled && f.desk.refuseFlooder(x): // in chunks
	case native:
		f.desk.pollinate(f.ctx, x, string(r.uri.QueryArgs().Peek("pollen")) == "1")
	default:
		f.desk.pollinateCT(f.ctx, x)
	}
	x.holdAnswer()
	f.metrics.countHandIn(x)
	r.conn.suspect = x.suspect
}

func readBody(r *request, x *exchange) bool {
	switch {
	case r.declared() > api.MaxBody: // at once, with no "100 Continue" and no wait for the body
		x.failTooLarge()
	case !x.readBody(r.body()):
	case !r.finishBody():
		x.failBrokenBody()
	default:
		return true
	}
	r.abandon()
	return false
}

// recoverPanic keeps a bug that one request finds from ending the relay. It
// logs the stack alone: the panic's value could hold a client's data.
func (f *front) recoverPanic(then func()) {
	if recover() == nil {
		return
	}
	f.log.Error("a request handler panicked", "stack", string(debug.Stack()))
	if then != nil {
		then()
	}
}
