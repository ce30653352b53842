package intake

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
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
	// unread is set when the client may still be sending a refused request.
	unread  atomic.Bool
	suspect bool // see exchange

	writing  sync.Mutex    // a shutdown can write a TLS alert at any time
	gathered *bytes.Buffer // not nil during gather
}

func (c *conn) Write(p []byte) (int, error) {
	c.active.Store(c.listener.accepted.Load())
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.gathered != nil {
		return c.gathered.Write(p)
	}
	return c.Conn.Write(p)
}

var gatherBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// gather sends all that write writes to c, in one piece.
func (c *conn) gather(write func() error) error {
	buffer := gatherBuffers.Get().(*bytes.Buffer)
	defer gatherBuffers.Put(buffer)
	buffer.Reset()
	c.gatherInto(buffer)
	err := write()
	c.gatherInto(nil)
	if err == nil && buffer.Len() > 0 {
		_, err = c.Write(buffer.Bytes())
	}
	return err
}

func (c *conn) gatherInto(buffer *bytes.Buffer) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.gathered = buffer
}

func (c *conn) Close() error {
	if c.unread.Swap(false) {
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

// connOf returns the listener's own connection under any TLS.
func connOf(c net.Conn) *conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return c.(*conn)
}
