package intake

import (
	"crypto/tls"
	"net"
	"time"
)

// serveConn answers the requests of one connection, until either side ends it.
func (f *front) serveConn(c *conn) {
	if c.stream = c; f.tls != nil {
		c.stream = tls.Server(c, f.tls)
	}
	defer func() { _ = c.stream.Close() }()
	defer f.recoverPanic(nil)
	_ = c.SetDeadline(time.Now().Add(readTimeout)) // for any handshake, and the first byte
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
	if !r.begun() && !r.conn.rest() {
		return false
	}
	for !r.begun() {
		if _, err := r.in.Peek(1); err != nil {
			return false
		}
	}
	r.conn.idleFrom.Store(busy)
	_ = r.conn.SetDeadline(time.Now().Add(readTimeout))
	return f.answer(r)
}

// serveWhole is the fast path of a connection that is kept alive: it answers
// requests for as long as each comes whole in one read. It returns the first
// that does not, or nil if the connection is finished.
//
// While it waits, the connection has no buffers, and those in use stay in the CPU's cache.
func (f *front) serveWhole(c *conn, tcp *net.TCPConn) (rest *request) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Read(func(fd uintptr) (done bool) {
		// The end of the stream may have come with a request, and brings no wake-up of its own.
		for got := wholeOne; got == wholeOne && !done; {
			c.idleFrom.Store(busy)
			r := newRequest(c)
			if got = r.readOnce(fd); got == partOfOne {
				rest = r
				return true
			}
			done = got == wholeOne && !f.answer(r) || !c.rest()
			r.release()
		}
		return done
	})
	return rest
}
