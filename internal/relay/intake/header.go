package intake

import (
	"bytes"

	"github.com/valyala/fasthttp"
)

// The server keeps each field of a header in buffers of its own, which never shrink and pass from
// connection to connection. So a few KiB of tiny fields would take hundreds. Only a header
// within these limits is left as it is.
const plainHeaderBytes, plainHeaderLines = 512, 12

func isPlain(header *fasthttp.RequestHeader) bool {
	raw := header.RawHeaders()
	return len(raw)+len(header.Method())+len(header.RequestURI()) <= plainHeaderBytes && bytes.Count(raw, []byte("\n")) <= plainHeaderLines
}

// slim frees all of a header but what the server and the routes read.
func slim(header *fasthttp.RequestHeader) {
	method, target, protocol, host := header.Method(), header.RequestURI(), header.Protocol(), header.Host()
	length, closes, expect := header.ContentLength(), header.ConnectionClose(), header.Peek("Expect")
	forwardedFor, encodings := header.PeekAll("X-Forwarded-For"), header.Peek("Accept-Encoding")
	*header = fasthttp.RequestHeader{}
	header.SetMethodBytes(method)
	header.SetRequestURIBytes(target)
	header.SetProtocolBytes(protocol)
	header.SetHostBytes(host)
	if length >= chunkedLength {
		header.SetContentLength(length)
	}
	if closes {
		header.SetConnectionClose()
	}
	if len(expect) > 0 {
		header.SetBytesV("Expect", expect)
	}
	if len(encodings) > 0 {
		header.SetBytesV("Accept-Encoding", encodings)
	}
	if len(forwardedFor) > 0 {
		header.SetBytesV("X-Forwarded-For", bytes.Join(forwardedFor, []byte(",")))
	}
}

// chunkedLength is the declared length of a body that comes in chunks. Fields may follow it.
const chunkedLength = -1

// freeLongTarget frees the parts of a long address, once its request has been answered.
func freeLongTarget(request *fasthttp.RequestCtx) {
	if len(request.RequestURI())+len(request.Request.Header.Host()) > plainHeaderBytes {
		*request.URI() = fasthttp.URI{}
	}
}

// wishes are a request's query.
type wishes struct {
	pollen       bool
	allCosigners bool   // the full pollen
	brief        bool   // only the pollen that the client has a use for
	skip         string // places in a ticket's hand-in
}

// wishesOf leaves none of the query's parts with the connection.
func wishesOf(request *fasthttp.RequestCtx) wishes {
	query := fasthttp.AcquireArgs()
	defer fasthttp.ReleaseArgs(query)
	query.ParseBytes(request.URI().QueryString())
	return wishes{
		pollen: string(query.Peek("pollen")) == "1", allCosigners: string(query.Peek("cosigners")) == "all", brief: string(query.Peek("brief")) == "1",
		skip: string(query.Peek("skip")),
	}
}
