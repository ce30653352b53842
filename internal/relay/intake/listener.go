package intake

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/visitor"
)

const (
	// A source keeps fewConnections until they have gone staleAfter without an answer.
	fewConnections = 4
	staleAfter     = time.Second
	maxWait        = 3 * time.Second
	roomPause      = 2 * time.Millisecond
	// The listener gives way after acceptedAtOnce connections. So the excess waits in the kernel, where it costs
	// nothing and its age is known, and not among the goroutines, where it would delay the hand-ins under way.
	acceptedAtOnce = 16
	// evictionSample is how many connections are compared to choose one to close.
	evictionSample = 32
	acceptBackoff  = 50 * time.Millisecond
	lingerTime     = 2 * time.Second
)

// A listener bounds the connections in hand. It makes room by closing one that is idle, stale, or
// of a source that has many, so slow connections crowd out only each other. If there is none
// it waits, and new ones queue in the kernel: a starved relay must finish what it has begun.
type listener struct {
	net.Listener
	limit   int
	proxies visitor.Proxies
	evicted func()
	giveWay func()
	porch   *porch // may be nil
	start   time.Time
	serving sync.WaitGroup
	queued  atomic.Int32 // accepted from a queue since the listener last gave way

	mu       sync.Mutex
	open     []*conn
	bySource map[source]int
	leaving  int
}

// A conn is a client's connection, as the listener counts it.
type conn struct {
	net.Conn
	listener *listener
	peer     netip.Addr
	index    int          // in listener.open, or -1; guarded by listener.mu
	active   atomic.Int64 // when it was accepted or last answered, since listener.start
	idle     atomic.Bool  // it has its answer, and has asked nothing since
	unread   atomic.Bool  // the client may still be sending a refused request
	corked   atomic.Bool  // the end of the answer may not have been sent

	// The rest belongs to the goroutine that serves the connection.
	exchange  *exchange // until its answer has been written
	suspect   bool      // see exchange
	late      bool      // its request waited too long to be accepted
	sentAhead int       // bytes of the next answer
}

func newListener(ln net.Listener, limit int, trusted visitor.Proxies, evicted func()) *listener {
	return &listener{
		Listener: lean(ln), limit: limit, proxies: trusted, evicted: evicted, giveWay: clock.GiveWay,
		start: time.Now(), bySource: make(map[source]int),
	}
}

func (l *listener) Accept() (net.Conn, error) {
	if l.queued.Load() >= acceptedAtOnce {
		l.queued.Store(0)
		l.giveWay()
	}
	for {
		socket, err := l.next()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil {
			time.Sleep(acceptBackoff) // out of descriptors or memory, which passes
			continue
		}
		c := &conn{Conn: socket, listener: l, late: l.porch != nil && hasQueued(socket) && l.porch.noteWait(stateOf(socket))}
		if addr, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
			c.peer = visitor.Plain(addr.AddrPort().Addr())
		}
		if l.awaitRoom(c) {
			if hasQueued(socket) {
				l.queued.Add(1)
			}
			l.serving.Add(1)
			return c, nil
		}
		l.porch.lastLook(c)
		_ = socket.Close()
		l.evicted()
	}
}

// next returns the next connection that gets past the porch.
func (l *listener) next() (net.Conn, error) {
	for ; l.porch.isOpen(); time.Sleep(roomPause) {
		if socket, err := l.porch.admit(l.Listener); err != nil {
			break
		} else if socket != nil {
			return socket, nil
		}
	}
	return l.Listener.Accept()
}

// awaitRoom gives up on a client that has waited for maxWait. If the kernel's queue
// grew longer than that, each would leave just as its turn came.
func (l *listener) awaitRoom(c *conn) bool {
	for !l.add(c) {
		if c.state().silent > maxWait {
			return false
		}
		time.Sleep(roomPause)
	}
	return true
}

// add counts c, if there is room or some can be made.
func (l *listener) add(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open) >= l.limit {
		victim := l.victim()
		if victim == nil || l.leaving >= max(1, l.limit/leavingShare) {
			return false
		}
		l.forget(victim)
		l.leaving++
		_ = victim.Conn.Close()
		l.evicted()
	}
	c.touch()
	c.index = len(l.open)
	l.open = append(l.open, c)
	if !l.proxies.Trust(c.peer) { // a proxy's connections carry many clients
		l.bySource[visitor.Of(c.peer)]++
	}
	return true
}

// victim returns the connection that should make room, or nil if all seem to be in honest use.
func (l *listener) victim() (worst *conn) {
	for range evictionSample {
		if c := l.open[rand.IntN(len(l.open))]; l.mayGo(c) && (worst == nil || l.goesBefore(c, worst)) {
			worst = c
		}
	}
	return worst
}

// mayGo spares a proxy's idle connection, on which another client's request may be under way.
func (l *listener) mayGo(c *conn) bool {
	isStale := time.Since(l.start)-time.Duration(c.active.Load()) >= staleAfter
	return isStale || l.bySource[visitor.Of(c.peer)] > fewConnections || c.idle.Load() && !l.proxies.Trust(c.peer)
}

func (c *conn) touch() { c.active.Store(int64(time.Since(c.listener.start))) }

func (l *listener) goesBefore(a, b *conn) bool {
	if ofA, ofB := l.bySource[visitor.Of(a.peer)], l.bySource[visitor.Of(b.peer)]; ofA != ofB {
		return ofA > ofB
	}
	return a.active.Load() < b.active.Load()
}

// forget stops counting c. The caller holds l.mu.
func (l *listener) forget(c *conn) {
	last := len(l.open) - 1
	l.open[c.index], l.open[last].index = l.open[last], c.index
	l.open[last], l.open, c.index = nil, l.open[:last], -1
	if from := visitor.Of(c.peer); !l.proxies.Trust(c.peer) {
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

func connOf(stream net.Conn) *conn {
	if secure, ok := stream.(*secureConn); ok {
		stream = secure.below.Conn
	}
	return stream.(*conn)
}

// noteState gives back what a connection holds, once its answer is written or it has ended.
func noteState(stream net.Conn, state fasthttp.ConnState) {
	c := connOf(stream)
	c.idle.Store(state == fasthttp.StateIdle)
	if state != fasthttp.StateIdle && state != fasthttp.StateClosed {
		return
	}
	if c.exchange != nil {
		c.exchange.release()
		c.exchange = nil
	}
	l := c.listener
	if c.touch(); state == fasthttp.StateClosed {
		l.mu.Lock()
		defer l.mu.Unlock()
		if c.index < 0 {
			l.leaving--
		} else {
			l.forget(c)
		}
		l.serving.Done()
	}
}

// beginLastAnswer saves a packet on a connection that is closed after the next answer.
func (c *conn) beginLastAnswer() {
	if s, ok := c.Conn.(kernelSocket); ok {
		s.holdTheEnd()
		c.corked.Store(true)
	}
}

// Close first discards what the client of a refused request still sends. Closing on
// unread bytes resets the connection, and the client would lose the answer that says why.
func (c *conn) Close() error {
	const limit = 16 << 20
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok && (c.unread.Load() || c.corked.Load()) && tcp.CloseWrite() == nil && c.unread.Load() {
		_ = c.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.CopyN(io.Discard, c.Conn, limit)
	}
	return c.Conn.Close()
}
