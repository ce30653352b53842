package intake

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/visitor"
)

const (
	maxConnections = 4096
	// evictionSample is how many connections are compared to choose one to close.
	evictionSample = 32
	// An idle connection is closed by the idleSweeps-th sweep. That outlasts
	// nginx's 60 s, so that the proxy is the one to hang up.
	sweepInterval = 15 * time.Second
	idleSweeps    = 6
	acceptBackoff = 50 * time.Millisecond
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
	sweeps   atomic.Int64
	// stopping ends each connection after its answer.
	stopping atomic.Bool

	mu       sync.Mutex
	open     []*conn
	bySource map[source]int
}

func newListener(ln net.Listener, limit int, trusted proxies, evicted func()) *listener {
	return &listener{Listener: ln, limit: limit, proxies: trusted, evicted: evicted, bySource: make(map[source]int)}
}

func (l *listener) accept() (*conn, error) {
	socket, err := l.Accept()
	for err != nil && !errors.Is(err, net.ErrClosed) {
		time.Sleep(acceptBackoff) // out of descriptors or memory, which passes
		socket, err = l.Accept()
	}
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, listener: l}
	if addr, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
		c.peer = plain(addr.AddrPort().Addr())
	}
	c.active.Store(l.accepted.Add(1))
	c.idleFrom.Store(busy)
	if victim := l.add(c); victim != nil {
		victim.evicted.Store(true)
		go victim.Conn.Close() // which waits for a request in progress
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
		l.bySource[visitor.Of(c.peer)]++
	}
	return victim
}

func (l *listener) goesBefore(a, b *conn) bool {
	if ofA, ofB := l.bySource[visitor.Of(a.peer)], l.bySource[visitor.Of(b.peer)]; ofA != ofB {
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
	if from := visitor.Of(c.peer); !l.proxies.trust(c.peer) {
		if l.bySource[from]--; l.bySource[from] == 0 {
			delete(l.bySource, from)
		}
	}
}

// sweep ends idle connections until ctx ends.
func (l *listener) sweep(ctx context.Context) {
	for clock.Sleep(ctx, sweepInterval) {
		l.interrupt(l.sweeps.Add(1) - idleSweeps)
	}
}

// stop ends the idle connections now, and the others after their answers.
func (l *listener) stop() {
	l.stopping.Store(true)
	l.interrupt(busy - 1)
}

// interrupt ends the wait of the connections that have been idle since a sweep.
func (l *listener) interrupt(sweep int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.open {
		if c.idleFrom.Load() <= sweep {
			_ = c.SetDeadline(time.Now())
		}
	}
}

// closeAll closes the connections that are still open.
func (l *listener) closeAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.open {
		go c.Conn.Close()
	}
}
