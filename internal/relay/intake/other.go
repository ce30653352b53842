package intake

import (
	"bytes"
	"context"
	"net/http"
	"net/url"

	"github.com/valyala/fasthttp"
)

// serveOther answers a route that is not intake's own, in the client's turn.
func (f *front) serveOther(request *fasthttp.RequestCtx, x *exchange) {
	header := &request.Request.Header
	serve := func() {
		f.runHandler(f.proxies.Note(f.ctx, connOf(request.Conn()).peer, header.PeekAll("X-Forwarded-For")), header, x)
		f.compressOther(request, x)
		x.holdAnswer() // before the next answer is made
	}
	if string(request.RequestURI()) == "/readyz" { // Readers must not make the relay look dead.
		serve()
	} else if !f.reads.do(x.from, 1, serve) {
		x.failBusy()
	}
}

// runHandler keeps a net/http handler's answer in x. The handler gets none of the header's fields, and so nothing of the client's address.
func (f *front) runHandler(ctx context.Context, request *fasthttp.RequestHeader, x *exchange) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, string(request.Method()), "/", bytes.NewReader(x.body))
	if err == nil {
		r.RequestURI, r.Host = string(request.RequestURI()), string(request.Host())
		r.URL, err = url.ParseRequestURI(r.RequestURI)
	}
	if err != nil {
		x.fail(http.StatusBadRequest, "the request's method or address is not valid")
		return
	}

	w := &answerWriter{x: x, header: make(http.Header)}
	f.other.ServeHTTP(w, r)
	w.WriteHeader(http.StatusOK)
	if x.contentType = w.header.Get("Content-Type"); x.contentType == "" && len(x.answer) > 0 {
		x.contentType = http.DetectContentType(x.answer)
	}
	x.status, x.header = w.status, w.header
	x.header.Del("Content-Type")
}

type answerWriter struct {
	x      *exchange
	header http.Header
	status int
}

func (w *answerWriter) Header() http.Header { return w.header }

func (w *answerWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *answerWriter) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.x.answer = append(w.x.answer, p...)
	return len(p), nil
}
