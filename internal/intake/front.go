package intake

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/api"
)

const (
	// maxHeader is the size of each connection's read buffer.
	maxHeader = 8 << 10
	// oversizeMark tells the handler that refuseOversize has dropped the body.
	oversizeMark = "Treepollen-Oversize"
)

// A front turns HTTP requests into exchanges.
type front struct {
	*server
	// ctx ends when requests in flight have to give up.
	ctx  context.Context
	http *fasthttp.Server
}

func (s *server) newFront(ctx context.Context) *front {
	f := &front{server: s, ctx: ctx}
	f.http = &fasthttp.Server{
		Handler:        f.handle,
		HeaderReceived: refuseOversize,
		ErrorHandler:   answerBadHTTP,
		Logger:         silence{},

		ReadTimeout:     readTimeout,
		WriteTimeout:    writeTimeout,
		IdleTimeout:     idleTimeout,
		ReadBufferSize:  maxHeader,
		WriteBufferSize: 2 * smallAnswer,
		CloseOnShutdown: true,
		LazyRequestTime: true,

		// Every body is a stream, so that exchange.readBody decides how much
		// memory it gets. The server itself reads only the first byte.
		StreamRequestBody:            true,
		MaxRequestBodySize:           1,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
	}
	return f
}

// silence drops the HTTP server's log, whose lines name client addresses.
type silence struct{}

func (silence) Printf(string, ...any) {}

func (f *front) serve(ln net.Listener) error { return f.http.Serve(ln) }

// drain waits until every connection has been answered and closed.
func (f *front) drain() { _ = f.http.Shutdown() }

// refuseOversize has a request that declares too much answered at once, with no
// "100 Continue" and no wait for its body.
func refuseOversize(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	if header.ContentLength() > api.MaxBody {
		header.SetContentLength(0)
		header.Del("Expect")
		header.SetConnectionClose() // or the body would be read as the next request
		header.Set(oversizeMark, "1")
	}
	return fasthttp.RequestConfig{}
}

func answerBadHTTP(request *fasthttp.RequestCtx, err error) {
	status, cause := http.StatusBadRequest, "the request is not valid HTTP/1.1"
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		status, cause = http.StatusRequestHeaderFieldsTooLarge, "the request's header is larger than 8 KiB"
	} else if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		status, cause = http.StatusRequestTimeout, "the request came too slowly"
	}
	hangUp(request)
	request.SetStatusCode(status)
	request.SetContentType(jsonType)
	request.SetBody(append(appendJSON(nil, api.Error{Error: cause}), '\n'))
}

// hangUp ends a connection whose request was not read to its end.
func hangUp(request *fasthttp.RequestCtx) {
	request.SetConnectionClose()
	connOf(request.Conn()).unread.Store(true)
}

func (f *front) handle(request *fasthttp.RequestCtx) {
	client := connOf(request.Conn()).peer
	if f.proxies.trust(client) {
		client = f.proxies.client(client, request.Request.Header.PeekAll("X-Forwarded-For"))
	}
	x := newExchange(client, f.memory)
	defer send(request, x)
	defer f.recoverPanic(request, x)
	f.route(request, x)
}

func (f *front) route(request *fasthttp.RequestCtx, x *exchange) {
	path := request.Path()
	native := string(path) == api.PollinatePath
	switch {
	case f.desk != nil && (native || string(path) == honeybeePath || string(path) == gossipPath):
		if allow(request, x, request.IsPost(), "POST") {
			f.handIn(request, x, native)
		}
	case f.desk != nil && string(path) == api.PollenPath:
		if allow(request, x, request.IsGet() || request.IsHead(), "GET, HEAD") {
			x.status, x.contentType = http.StatusOK, "text/plain; charset=utf-8"
			x.answer = append(x.answer, f.desk.snapshot().checkpoints...)
			x.holdAnswer()
		}
	case readBody(request, x):
		serveOther(f.ctx, f.other, request, x)
		x.holdAnswer()
	}
}

func (f *front) handIn(request *fasthttp.RequestCtx, x *exchange, native bool) {
	c := connOf(request.Conn())
	x.suspect = c.suspect
	switch {
	case request.Request.Header.ContentLength() > maxPooled && f.desk.refuseFlooder(x):
		if _, err := io.Copy(io.Discard, request.RequestBodyStream()); err != nil {
			hangUp(request)
		}
	case !readBody(request, x):
	case len(x.body) > maxPooled && f.desk.refuseFlooder(x): // in chunks
	case native:
		f.desk.pollinate(f.ctx, x, string(request.QueryArgs().Peek("pollen")) == "1")
	default:
		f.desk.pollinateCT(f.ctx, x)
	}
	x.holdAnswer()
	f.metrics.countHandIn(x)
	c.suspect = x.suspect
}

func allow(request *fasthttp.RequestCtx, x *exchange, allowed bool, methods string) bool {
	if !allowed {
		x.fail(http.StatusMethodNotAllowed, "this address takes "+methods)
		request.Response.Header.Set("Allow", methods)
	}
	return allowed
}

func readBody(request *fasthttp.RequestCtx, x *exchange) bool {
	body := request.RequestBodyStream()
	switch declared := request.Request.Header.ContentLength(); {
	case declared == 0 && request.Request.Header.Peek(oversizeMark) != nil:
		x.failTooLarge()
	case body == nil:
		return true
	case !x.readBody(body):
	case len(x.body) < declared:
		x.failBrokenBody()
	default:
		return true
	}
	hangUp(request)
	return false
}

// recoverPanic keeps a bug that one request finds from ending the relay. It
// logs the stack alone: the panic's value could hold a client's data.
func (f *front) recoverPanic(request *fasthttp.RequestCtx, x *exchange) {
	if recover() != nil {
		f.log.Error("a request handler panicked", "stack", string(debug.Stack()))
		x.fail(http.StatusInternalServerError, "internal error")
		hangUp(request)
	}
}
