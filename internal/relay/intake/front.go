package intake

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/machine/squeeze"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"

	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/machine/visitor"
)

const (
	// tooLarge replaces the method of a request that declares too large a body.
	tooLarge = "TOO-LARGE"
	// A reader of the other routes takes a turn in a queue of readTurns,
	// which has one part in readParts of a core.
	readTurns = 256
	readParts = 2
)

// A front turns HTTP requests into exchanges.
type front struct {
	// ctx ends when requests in flight have to give up.
	ctx       context.Context
	desk      *desk // nil without a backend
	porch     *porch
	other     http.Handler
	reads     *queue
	proxies   visitor.Proxies
	limits    limits
	cores     int
	directory squeeze.Memo
	// No other route can use up the memory of hand-ins.
	memory, handInMemory *memory
	metrics              *metrics
	log                  *slog.Logger
}

func newFront(ctx context.Context, config Config) *front {
	bounds := limitsOf(config.Memory)
	f := &front{
		ctx: ctx, other: config.Other, reads: newQueue(readTurns, bounds.sources), proxies: config.TrustedProxies,
		limits: bounds, memory: newMemory(bounds.otherMessages), handInMemory: newMemory(bounds.handIns),
		metrics: newMetrics(config.Metrics), log: config.Log, cores: cmp.Or(config.Cores, runtime.GOMAXPROCS(0)),
	}
	if f.porch = newPorch(f); config.Backend != nil {
		f.desk = newDesk(config.Backend, bounds, f.metrics)
		f.desk.elsewhere = config.Elsewhere
	}
	if f.other == nil {
		f.other = http.NotFoundHandler()
	}
	if f.log == nil {
		f.log = slog.New(slog.DiscardHandler)
	}
	return f
}

// vetHeader has a body that is too large refused at once, with no "100 Continue" and no wait for it.
func vetHeader(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	if !isPlain(header) {
		slim(header)
	}
	if length := header.ContentLength(); length > api.MaxBody && length > maxBodyOf(header) {
		header.SetMethod(tooLarge)
		header.SetContentLength(0)
		header.Del("Expect")
	}
	return fasthttp.RequestConfig{}
}

func maxBodyOf(header *fasthttp.RequestHeader) int {
	if string(header.RequestURI()) == directoryPath {
		return directory.MaxSize
	}
	return api.MaxBody
}

func (f *front) answer(request *fasthttp.RequestCtx) {
	c := connOf(request.Conn())
	client := c.peer
	if f.proxies.Trust(client) {
		client = f.proxies.Client(client, request.Request.Header.PeekAll("X-Forwarded-For"))
	}
	x := newExchange(client, c.Conn, f.memory)
	c.exchange, x.suspect = x, c.suspect
	if request.ConnRequestNum() == 1 && request.Conn() == net.Conn(c) && hasQueued(c.Conn) { // With TLS, the handshake has shown that it is there.
		x.hasLeft = c.hasLeft
	}
	read := false
	f.guard(func() { read = f.route(request, x) })
	x.releaseLookUps() // The answer has its own copy, and a slow reader must hold no more than that.
	if x.status == 0 {
		x.fail(http.StatusInternalServerError, "internal error")
	}
	if (x.shed || c.late) && read && fitsThePorch(&request.Request.Header) {
		f.porch.noteExcess()
	}
	c.late = false
	if c.suspect = x.suspect; !read {
		c.unread.Store(true)
		request.SetConnectionClose()
	}
	if read && request.Request.ConnectionClose() {
		c.beginLastAnswer()
	}
	freeLongTarget(request)
	send(&request.Response, x)
}

// route sets the answer, and reports whether the request was read to its end.
func (f *front) route(request *fasthttp.RequestCtx, x *exchange) (read bool) {
	path := request.Path()
	isCT := string(path) == honeybeePath || string(path) == gossipPath
	isHandIn := f.desk != nil && request.IsPost() && (isCT || string(path) == api.PollinatePath)
	if isHandIn {
		x.memory = f.handInMemory
		defer f.metrics.countHandIn(x)
		defer timing.HandIn.Since(time.Now())
	}
	defer x.holdAnswer()
	if string(request.Method()) == tooLarge {
		x.failTooLarge(maxBodyOf(&request.Request.Header))
		return false
	}
	header, body := &request.Request.Header, request.RequestBodyStream()
	read = body == nil || x.readBody(body, header.ContentLength(), maxBodyOf(header))
	if header.ContentLength() == chunkedLength {
		slim(header)
	}
	if !read {
		return false
	}
	switch unreadable := plaintext.CheckUnpacked(x.body); {
	case request.IsOptions():
		x.status, x.header = http.StatusNoContent, preflight
	case unreadable != nil && isHandIn:
		f.desk.refuseRequest(x, http.StatusBadRequest, "the body "+unreadable.Error())
	case unreadable != nil:
		x.fail(http.StatusBadRequest, "the body "+unreadable.Error())
	case isHandIn && len(x.body) > maxPooled && f.desk.refuseFlooder(x):
	case isHandIn && isCT:
		f.desk.pollinateCT(f.ctx, x)
	case isHandIn:
		f.desk.pollinate(f.ctx, x, wishesOf(request))
		f.compressBacklog(request, x, len(x.items))
	case f.desk == nil:
		f.serveOther(request, x)
	case string(path) == api.CollectPath && request.IsPost():
		f.compressBacklog(request, x, f.desk.collect(x, wishesOf(request)))
	case isCT || string(path) == api.PollinatePath || string(path) == api.CollectPath:
		x.failMethod("POST")
	case string(path) != api.PollenPath:
		f.serveOther(request, x)
	case request.IsGet() || request.IsHead():
		x.answer = append(x.begin(http.StatusOK, "text/plain; charset=utf-8"), f.desk.snapshot().checkpoints()...)
	default:
		x.failMethod("GET, HEAD")
	}
	if control := cacheControl[string(path)]; control != "" && x.status == http.StatusOK && !request.IsPost() {
		x.setHeader("Cache-Control", control)
		x.setHeader("Vary", "Accept-Encoding")
	}
	return true
}

// cacheControl has the routes that are the same for everyone. They have no validator, which a client would send back as a tag.
// A client asks for the forks as soon as it hears of one, so that list must be fresh.
var cacheControl = map[string]string{
	api.PollenPath: "public, max-age=5", directoryPath: "public, max-age=5", "/v1/logs": "public, max-age=5", "/v1/forks": "public, max-age=1",
}

// Nothing that a relay serves is private or takes credentials, so a web page of any origin may call it.
var preflight = http.Header{
	"Access-Control-Allow-Methods": {"GET, POST"},
	"Access-Control-Allow-Headers": {"Content-Type"},
	"Access-Control-Max-Age":       {"86400"},
}

var allowOrigin, anyOrigin = []byte("Access-Control-Allow-Origin"), []byte("*")

func send(response *fasthttp.Response, x *exchange) {
	header := &response.Header
	for name, values := range x.header {
		for _, value := range values {
			header.Add(name, value)
		}
	}
	header.SetStatusCode(x.status)
	header.SetContentType(x.contentType)
	header.SetCanonical(allowOrigin, anyOrigin)
	if x.status == http.StatusServiceUnavailable || x.status == http.StatusTooManyRequests {
		header.Set("Retry-After", strconv.Itoa(max(int(x.retryAfter.Seconds()), 1)))
		header.Set("Access-Control-Expose-Headers", "Retry-After")
	}
	// A slow reader must not keep a pooled buffer that nobody has accounted for.
	if len(x.answer) <= smallMessage {
		response.SetBody(x.answer)
		x.releaseAnswer()
	} else {
		response.SetBodyRaw(x.answer)
	}
}

func failBadHTTP(request *fasthttp.RequestCtx, err error) {
	status, cause := http.StatusBadRequest, "the request is not valid HTTP/1.1"
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		status, cause = http.StatusRequestHeaderFieldsTooLarge, "the request's header is larger than 8 KiB"
	} else if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		status, cause = http.StatusRequestTimeout, "the request came too slowly"
	}
	freeLongTarget(request)
	slim(&request.Request.Header)
	var x exchange
	x.fail(status, cause)
	connOf(request.Conn()).unread.Store(true)
	_ = request.Conn().SetWriteDeadline(time.Now().Add(writeTimeout)) // The server leaves that of the last answer.
	send(&request.Response, &x)
}

// guard keeps a bug that one request finds from ending the relay. It
// logs the stack alone: the panic's value could hold a client's data.
func (f *front) guard(run func()) {
	defer func() {
		if recover() != nil {
			f.log.Error("a request handler panicked", "stack", string(debug.Stack()))
		}
	}()
	run()
}
