package intake

import (
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxConnections = 4096
	// evictionSample is how many connections are compared to choose one to close.
	evictionSample = 32
	acceptBackoff  = 50 * time.Millisecond
	lingerTime     = 2 * time.Second
)

// A listener bounds the open connections without ever turning a new one away:
// it makes room by closing a stale connection of a source that has many. Slow
// connections therefore crowd out only each other.
type listener struct {
	net.Listener
	limit   int
	proxies proxies
	evicted func()
	// accepted counts connections, and is the clock by which they go stale.
	accepted atomic.Int64

	mu       sync.Mutex
	open     []*conn
	bySource map[source]int
}

type conn struct {
	net.Conn
	listener *listener
	peer     netip.Addr
	index    int          // in listener.open, or -1; guarded by listener.mu
	active   atomic.Int64 // listener.accepted when this was last answered
	// unread is set when the client may still be sending a refused request.
	unread atomic.Bool
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	for err != nil && !errors.Is(err, net.ErrClosed) {
		time.Sleep(acceptBackoff) // out of descriptors or memory, which passes
		socket, err = l.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, listener: l}
	if addr, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
		c.peer = plain(addr.AddrPort().Addr())
	}
	c.active.Store(l.accepted.Add(1))
	if victim := l.add(c); victim != nil {
		_ = victim.Conn.Close()
		l.evicted()
	}
	return c, nil
}

// add counts c, and returns the connection that must go to make room, if any.
func (l *listener) add(c *conn) (victim *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open) >= l.limit {
		for range evictionSample {
			if other := l.open[rand.IntN(len(l.open))]; victim == nil || l.goesBefore(other, victim) {
				victim = other
			}
		}
		l.forget(victim)
	}
	c.index = len(l.open)
	l.open = append(l.open, c)
	if !l.proxies.trust(c.peer) { // a proxy's connections carry many clients
		l.bySource[sourceOf(c.peer)]++
	}
	return victim
}

func (l *listener) goesBefore(a, b *conn) bool {
	if ofA, ofB := l.bySource[sourceOf(a.peer)], l.bySource[sourceOf(b.peer)]; ofA != ofB {
		return ofA > ofB
	}
	return a.active.Load() < b.active.Load()
}

// forget stops counting c. The caller holds l.mu.
func (l *listener) forget(c *conn) {
	if c.index < 0 {
		return
	}
	last := len(l.open) - 1
	l.open[c.index], l.open[last].index = l.open[last], c.index
	l.open[last], l.open, c.index = nil, l.open[:last], -1
	if from := sourceOf(c.peer); !l.proxies.trust(c.peer) {
		if l.bySource[from]--; l.bySource[from] == 0 {
			delete(l.bySource, from)
		}
	}
}

// closeAll closes the connections that are still open.
func (l *listener) closeAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.open {
		_ = c.Conn.Close()
	}
}

func (c *conn) Write(p []byte) (int, error) {
	c.active.Store(c.listener.accepted.Load())
	return c.Conn.Write(p)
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
