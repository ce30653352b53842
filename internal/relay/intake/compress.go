package intake

import (
	"bytes"
	"net/http"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/squeeze"
)

const directoryPath = "/v1/directory"

func wantsGzip(request *fasthttp.RequestCtx, x *exchange) bool {
	return squeeze.Wanted(x.answer, string(request.Request.Header.Peek("Accept-Encoding")))
}

// compressBacklog compresses the verdicts on many heads, which repeat each other. That is work, so it
// takes a turn. An ordinary answer is left as it is: to compress it would double the cost of its connection.
func (f *front) compressBacklog(request *fasthttp.RequestCtx, x *exchange, heads int) {
	if heads > turnHeads && wantsGzip(request, x) {
		x.holdAnswer()
		f.desk.collects.do(x.from, turnBytes, func() { x.setGzipped(squeeze.Gzip(x.answer)) })
	}
}

// compressOther runs in a reader's turn.
func (f *front) compressOther(request *fasthttp.RequestCtx, x *exchange) {
	switch {
	case !wantsGzip(request, x):
	case string(request.Path()) == directoryPath:
		x.setGzipped(bytes.Clone(f.directory.Gzip(x.answer)))
	default:
		x.setGzipped(squeeze.Gzip(x.answer))
	}
}

func (x *exchange) setGzipped(answer []byte) {
	x.releaseAnswer()
	x.answer = answer
	x.setHeader("Content-Encoding", "gzip")
	x.setHeader("Vary", "Accept-Encoding")
}

func (x *exchange) setHeader(name, value string) {
	if x.header == nil {
		x.header = http.Header{}
	}
	x.header.Set(name, value)
}
