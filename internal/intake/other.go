package intake

import (
	"bytes"
	"context"
	"net/http"
	"net/url"

	"github.com/valyala/fasthttp"
)

// serveOther runs a net/http handler and keeps its answer in x. The handler
// learns nothing of the client's address.
func serveOther(ctx context.Context, handler http.Handler, request *fasthttp.RequestHeader, x *exchange) {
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
	for name, value := range request.All() {
		r.Header.Add(string(name), string(value))
	}
	r.Header.Del("X-Forwarded-For")

	w := &answerWriter{x: x, header: make(http.Header)}
	handler.ServeHTTP(w, r)
	w.WriteHeader(http.StatusOK)
	if x.contentType = w.header.Get("Content-Type"); x.contentType == "" && len(x.answer) > 0 {
		x.contentType = http.DetectContentType(x.answer)
	}
	x.header = w.header
}

type answerWriter struct {
	x      *exchange
	header http.Header
}

func (w *answerWriter) Header() http.Header { return w.header }

func (w *answerWriter) WriteHeader(status int) {
	if w.x.status == 0 {
		w.x.status = status
	}
}

func (w *answerWriter) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.x.answer = append(w.x.answer, p...)
	return len(p), nil
}
