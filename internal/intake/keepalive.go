package intake

import (
	"crypto/tls"
	"net"
)

// serveConn answers the requests of one connection, until either side ends it.
func (f *front) serveConn(c *conn) {
	if c.stream = c; f.tls != nil {
		c.stream = tls.Server(c, f.tls)
	}
	defer func() { _ = c.stream.Close() }()
	defer f.recoverPanic(nil)
	c.allowRequest()
	for r := newRequest(c); r != nil; {
		if !f.serveNext(r) {
			r.release()
			return
		}
		if tcp, ok := c.Conn.(*net.TCPConn); ok && f.tls == nil && r.in.Buffered() == 0 {
			r.release()
			r = f.serveWhole(c, tcp)
		}
	}
}

// serveNext waits for a request, however it arrives, and answers it. It reports
// whether the connection takes another.
func (f *front) serveNext(r *request) bool {
	if !r.parsed {
		if r.conn.busy.Store(r.in.Buffered() > 0); f.stopping.Load() && r.in.Buffered() == 0 {
			return false
		}
		if _, err := r.in.Peek(1); err != nil {
			return false
		}
	}
	r.conn.busy.Store(true)
	r.conn.allowRequest()
	return f.answer(r)
}

// serveWhole is the fast path of a connection that is kept alive: it answers
// requests for as long as each comes whole in one read. It returns the first
// that does not, or nil if the connection is finished.
//
// A read that leaves room in the buffer has emptied the socket, so there is no
// need to try another before waiting. That has to stay within one call of
// RawConn.Read, which forgets earlier wake-ups when it starts. While it waits,
// the connection has no buffers, and those in use stay in the CPU's cache.
func (f *front) serveWhole(c *conn, tcp *net.TCPConn) (rest *request) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Read(func(fd uintptr) (done bool) {
		c.busy.Store(true)
		r := newRequest(c)
		switch got := r.readOnce(fd); {
		case got == partOfOne:
			rest = r
			return true
		case got == wholeOne && !f.answer(r):
			done = true
		}
		r.release()
		c.busy.Store(false)
		return done || f.stopping.Load()
	})
	return rest
}
