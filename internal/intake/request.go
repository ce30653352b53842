package intake

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
	"sync"

	"github.com/valyala/fasthttp"
)

// maxHeader is the size of a request's read buffer.
const maxHeader = 8 << 10

// A request reads HTTP from a connection. It is reused for the next request,
// from this connection or another.
type request struct {
	conn   *conn
	in     *bufio.Reader // nil once a whole request has been read
	header fasthttp.RequestHeader
	uri    fasthttp.URI
	parsed bool // header is that of the request that comes next
	sized  io.LimitedReader
	// hangUp ends the connection after the answer.
	hangUp bool

	// While direct is set, the connection's socket is fd, and must not be waited for.
	direct bool
	tried  bool // that socket has been read
	fd     uintptr

	answerHeader []byte
	date         dateLine
}

var (
	requests    = sync.Pool{New: func() any { return new(request) }}
	readBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHeader) }}
)

func newRequest(c *conn) *request {
	r := requests.Get().(*request)
	r.conn, r.parsed, r.hangUp, r.direct = c, false, false, false
	r.in = readBuffers.Get().(*bufio.Reader)
	r.in.Reset((*connReader)(r))
	return r
}

func (r *request) release() {
	r.releaseBuffer()
	r.conn = nil
	requests.Put(r)
}

func (r *request) releaseBuffer() {
	if r.in != nil {
		readBuffers.Put(r.in)
		r.in, r.sized.R = nil, nil
	}
}

var errWouldWait = errors.New("the socket has nothing to read yet")

// A connReader fills a request's buffer.
type connReader request

func (r *connReader) Read(p []byte) (int, error) {
	switch {
	case !r.direct:
		return r.conn.stream.Read(p)
	case r.tried:
		return 0, errWouldWait
	}
	r.tried = true
	return receive(r.fd, p)
}

// An arrival is what one read has brought.
type arrival int

const (
	nothing arrival = iota
	wholeOne
	// partOfOne is also more than one request, a broken one, or the connection's end.
	partOfOne
)

// readOnce reads what the socket fd holds now. For a whole request, the answer goes to fd too.
func (r *request) readOnce(fd uintptr) arrival {
	r.direct, r.tried, r.fd = true, false, fd
	_, err := r.in.Peek(1)
	if errors.Is(err, errWouldWait) {
		return nothing
	}
	r.parsed = err == nil && r.header.Read(r.in) == nil
	if r.parsed && !r.chunked() && r.in.Buffered() == r.declared() {
		return wholeOne
	}
	r.direct = false
	return partOfOne
}

// begun reports whether part of a request has been read. It drops the empty lines that some clients send between requests.
func (r *request) begun() bool {
	if r.parsed {
		return true
	}
	buffered, _ := r.in.Peek(r.in.Buffered())
	_, _ = r.in.Discard(len(buffered) - len(bytes.TrimLeft(buffered, "\r\n")))
	return r.in.Buffered() > 0
}

// readHeader reads the next request up to its body.
func (r *request) readHeader() error {
	if !r.parsed {
		if err := r.header.Read(r.in); err != nil {
			return err
		}
	}
	r.parsed, r.hangUp = false, r.header.ConnectionClose()
	return r.uri.Parse(r.header.Host(), r.header.RequestURI())
}

func (r *request) chunked() bool { return r.header.ContentLength() == -1 }

// declared is the length of a body that is not chunked.
func (r *request) declared() int { return max(0, r.header.ContentLength()) }

// body returns the request's body. Once that has ended, finishBody must follow.
func (r *request) body() io.Reader {
	if !r.direct && r.header.IsHTTP11() && bytes.EqualFold(r.header.Peek("Expect"), []byte("100-continue")) {
		_, _ = io.WriteString(r.conn.stream, "HTTP/1.1 100 Continue\r\n\r\n") // the answer will fail too
	}
	if r.sized = (io.LimitedReader{R: r.in, N: int64(r.declared())}); r.chunked() {
		return httputil.NewChunkedReader(r.in)
	}
	return &r.sized
}

// finishBody reports whether the body was complete.
func (r *request) finishBody() bool {
	if r.chunked() {
		return r.header.ReadTrailer(r.in) == nil
	}
	if r.direct { // the request may now wait for long
		r.releaseBuffer()
	}
	return r.sized.N == 0
}

// abandon ends a connection whose request was not read to its end.
func (r *request) abandon() { r.hangUp, r.conn.unread = true, true }
