package source

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
)

// plainPool makes HTTP/1.1 requests without TLS to one host, each in its caller's goroutine.
// An [http.Transport] passes each between three goroutines, which costs nearly half as much again.
type plainPool struct {
	dial dialFunc

	mu        sync.Mutex
	idle      []*conn // the newest last
	isRetired bool
}

type conn struct {
	net.Conn
	// allowance bounds an answer's header.
	allowance io.LimitedReader
	in        *bufio.Reader
	out       *bufio.Writer
	wasIdle   bool
}

var errClosed = errors.New("the log closed the connection without an answer")

// RoundTrip is only for requests that may be repeated: a server may close an idle connection at any time.
func (p *plainPool) RoundTrip(r *http.Request) (*http.Response, error) {
	for c := p.takeIdle(); c != nil; c = p.takeIdle() {
		if response, err := p.exchange(c, r); !errors.Is(err, errClosed) {
			return response, err
		}
	}
	socket, err := p.dial(r.Context(), "tcp", net.JoinHostPort(r.URL.Hostname(), cmp.Or(r.URL.Port(), "80")))
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, allowance: io.LimitedReader{R: socket}, out: bufio.NewWriterSize(socket, 1<<10)}
	c.in = bufio.NewReaderSize(&c.allowance, readBytes)
	return p.exchange(c, r)
}

func (p *plainPool) exchange(c *conn, r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	unwatch := context.AfterFunc(ctx, func() { _ = c.Close() })
	response, err := c.ask(r)
	if err != nil {
		unwatch()
		_ = c.Close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	response.Body = &body{
		pool: p, conn: c, ctx: ctx, unwatch: unwatch, from: response.Body, hasEnded: response.Body == http.NoBody,
		isLast: response.Close, isPacked: strings.EqualFold(response.Header.Get("Content-Encoding"), "gzip"),
	}
	return response, nil
}

func (c *conn) ask(r *http.Request) (*http.Response, error) {
	c.allowance.N = maxHeaderBytes
	err := errors.Join(r.Write(c.out), c.out.Flush())
	if err == nil {
		_, err = c.in.Peek(1)
	}
	if err != nil {
		return nil, errors.Join(errClosed, err)
	}
	for {
		response, err := http.ReadResponse(c.in, r)
		switch {
		case err != nil:
			return nil, err
		case response.StatusCode == http.StatusRequestTimeout && response.Close && c.wasIdle: // Some servers say so as they close it.
			return nil, errClosed
		case response.StatusCode >= http.StatusOK:
			c.allowance.N = math.MaxInt64
			return response, nil
		}
	}
}

// body gives its connection back when it is closed, if it was read to its end.
type body struct {
	pool    *plainPool
	conn    *conn
	ctx     context.Context
	unwatch func() bool
	from    io.Reader
	// An object store may send a file packed, though nobody has asked for that.
	isPacked, isLast, hasEnded bool
}

func (b *body) Read(into []byte) (int, error) {
	if b.isPacked {
		unpacked, err := gzip.NewReader(b.from)
		if err != nil {
			return 0, err
		}
		b.from, b.isPacked = unpacked, false
	}
	n, err := b.from.Read(into)
	b.hasEnded = errors.Is(err, io.EOF)
	if err != nil && !b.hasEnded {
		err = cmp.Or(context.Cause(b.ctx), err)
	}
	return n, err
}

func (b *body) Close() error {
	c := b.conn
	b.conn = nil
	if c == nil || b.unwatch() && b.hasEnded && !b.isLast && c.in.Buffered() == 0 && b.pool.keepIdle(c) {
		return nil
	}
	return c.Close()
}

func (p *plainPool) takeIdle() *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	c := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return c
}

func (p *plainPool) keepIdle(c *conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isRetired || len(p.idle) == maxIdlePerHost {
		return false
	}
	c.wasIdle = true
	p.idle = append(p.idle, c)
	return true
}

// CloseIdleConnections also closes the others, once their requests have ended.
func (p *plainPool) CloseIdleConnections() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		_ = c.Close()
	}
	p.idle, p.isRetired = nil, true
}
