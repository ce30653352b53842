package intake

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	lingerTime = 2 * time.Second
	// deadlineSlack is how much early a busy connection's deadlines may be, so
	// that it need not move two timers for each request.
	deadlineSlack = time.Second
)

// A conn is a client's connection, as the listener counts it.
type conn struct {
	net.Conn
	listener *listener
	peer     netip.Addr
	index    int          // in listener.open, or -1; guarded by listener.mu
	active   atomic.Int64 // listener.accepted when this was last answered
	busy     atomic.Bool  // a request has begun and is not answered yet

	// The rest belongs to the goroutine that serves the connection.
	stream  net.Conn  // the socket, or TLS over it
	renewed time.Time // when the deadlines were last set for an answer
	unread  bool      // the client may still be sending a refused request
	suspect bool      // see exchange
}

// allowRequest starts the time in which a request has to arrive.
func (c *conn) allowRequest() {
	_ = c.SetDeadline(time.Now().Add(readTimeout))
	c.renewed = time.Time{}
}

// allowAnswer starts the time in which an answer has to leave, and the next request to begin.
func (c *conn) allowAnswer(now time.Time) {
	c.active.Store(c.listener.accepted.Load())
	if now.Sub(c.renewed) > deadlineSlack {
		_ = c.SetWriteDeadline(now.Add(writeTimeout))
		_ = c.SetReadDeadline(now.Add(idleTimeout))
		c.renewed = now
	}
}

func (c *conn) Close() error {
	if c.unread {
		c.linger()
	}
	c.listener.mu.Lock()
	c.listener.forget(c)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}

// linger discards what the client still sends. Closing on unread bytes resets
// the connection, and the client would lose the answer that says why.
func (c *conn) linger() {
	const limit = 16 << 20
	if tcp, ok := c.Conn.(*net.TCPConn); ok && tcp.CloseWrite() == nil {
		_ = tcp.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.CopyN(io.Discard, tcp, limit)
	}
}
