package intake

import (
	"io"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

const lingerTime = 2 * time.Second

// A conn is a client's connection, as the listener counts it.
type conn struct {
	net.Conn
	listener *listener
	peer     netip.Addr
	index    int          // in listener.open, or -1; guarded by listener.mu
	active   atomic.Int64 // listener.accepted when this was last answered
	// idleFrom is listener.sweeps when the connection began to wait for a request,
	// or busy. That stands in for a deadline: thousands of those slow every timer down.
	idleFrom atomic.Int64
	// evicted ends the connection after its answer. The fast path would not notice a Close.
	evicted atomic.Bool

	// The rest belongs to the goroutine that serves the connection.
	stream  net.Conn // the socket, or TLS over it
	unread  bool     // the client may still be sending a refused request
	suspect bool     // see exchange
}

const busy = math.MaxInt64

// rest marks c as between requests, and reports whether it may wait for another.
func (c *conn) rest() bool {
	c.active.Store(c.listener.accepted.Load())
	c.idleFrom.Store(c.listener.sweeps.Load())
	return !c.listener.stopping.Load() && !c.evicted.Load()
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
