package load

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxQueueing is how long a request waits for a connection. It smooths a burst. In an overload
	// a longer wait would only use up the time that the client has for its other relays.
	maxQueueing = 100 * time.Millisecond
	// maxWaiting bounds that queue. Past it, clients go straight to their other relays.
	maxWaiting = 512
	// proxyPatience is how long a connection waits for an answer whose client has given up.
	proxyPatience = 10 * time.Second
)

// errNotSent marks a request that cannot have reached the relay.
var errNotSent = errors.New("no connection to the relay")

func neverSent(err error) bool { return errors.Is(err, errNotSent) }

// A pool holds the connections to one relay, as a front proxy like examples/nginx does. Their number
// bounds the relay's backlog, and so its latency. For that, a request keeps its connection until the
// relay has answered, even if the client has left.
type pool struct {
	address string
	tls     *tls.Config // nil for plain HTTP
	bytes   atomic.Int64
	turns   *semaphore.Weighted // one for each request under way
	waiting atomic.Int32
	numeric atomic.Pointer[string] // the address, once it is looked up
	refused atomic.Pointer[time.Time]

	mu     sync.Mutex
	idle   []*conn
	closed bool
}

func newPool(url string, limit int) *pool {
	scheme, address, _ := strings.Cut(url, "://")
	p := &pool{address: address, turns: semaphore.NewWeighted(int64(limit))}
	if host, _, _ := net.SplitHostPort(address); scheme == "https" {
		p.tls = &tls.Config{ServerName: host, MinVersion: tls.VersionTLS13} // with no resumption, which would link a client's visits
	}
	return p
}

// do sends a request on a kept-alive connection, or on one of its own if fresh is set.
func (p *pool) do(request []byte, fresh bool, wait time.Duration, r *response) error {
	deadline := time.Now().Add(wait)
	if !p.enter() {
		return errNotSent
	}
	c, err := p.send(request, fresh, deadline)
	if err != nil && (c == nil || fresh) {
		p.leave(c, false)
		return err
	}
	if err != nil {
		go func() {
			var unwanted response
			_ = c.SetDeadline(time.Now().Add(proxyPatience))
			_ = p.finish(c, &unwanted)
		}()
		return err
	}
	return p.finish(c, r)
}

// send returns once the answer begins. With an error, it returns a connection only if that may yet happen.
func (p *pool) send(request []byte, fresh bool, deadline time.Time) (*conn, error) {
	kept := p.take(fresh)
	if kept != nil {
		// The relay may have closed an idle connection. That is no failure, so dial a new one.
		if c, err := kept.ask(request, deadline); c != nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return c, err
		}
	}
	c, err := p.dial(deadline)
	if err != nil && kept == nil {
		return nil, errors.Join(errNotSent, err)
	}
	if err != nil {
		return nil, err
	}
	return c.ask(request, deadline)
}

func (p *pool) finish(c *conn, r *response) error {
	err := readResponse(c.reader, r)
	p.leave(c, err == nil && !r.closing)
	return err
}

// dial remembers a refusal for a moment. Otherwise a dead relay costs the driver more than a live one.
func (p *pool) dial(deadline time.Time) (*conn, error) {
	const memory = 50 * time.Millisecond
	if at := p.refused.Load(); at != nil && time.Since(*at) < memory {
		return nil, syscall.ECONNREFUSED
	}
	dial := dialTCP
	if p.tls != nil { // Its writes come in a row, so Nagle's algorithm must be off.
		dial = dialAny
	}
	dialed, err := dial(p.lookUp(deadline), deadline)
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.refused.Store(new(time.Now()))
	}
	if err != nil {
		return nil, err
	}
	return newConn(dialed, p.tls, &p.bytes), nil
}

// lookUp resolves the relay's name once. One driver stands for millions of machines, and has the cores of one.
func (p *pool) lookUp(deadline time.Time) string {
	if known := p.numeric.Load(); known != nil {
		return *known
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	host, port, _ := net.SplitHostPort(p.address)
	found, err := net.DefaultResolver.LookupIP(ctx, "ip4", host)
	if err != nil {
		return p.address
	}
	numeric := net.JoinHostPort(found[0].String(), port)
	p.numeric.Store(&numeric)
	return numeric
}

// enter waits for a turn. The queue is a semaphore and not a channel, because the garbage collector
// takes quadratic time over thousands of goroutines that wait on one channel.
func (p *pool) enter() bool {
	if p.turns.TryAcquire(1) {
		return true
	}
	defer p.waiting.Add(-1)
	if p.waiting.Add(1) > maxWaiting {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxQueueing)
	defer cancel()
	return p.turns.Acquire(ctx, 1) == nil
}

func (p *pool) take(fresh bool) (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 && !fresh {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}

// leave ends a turn, and keeps or closes its connection, if it has one.
func (p *pool) leave(c *conn, keep bool) {
	defer p.turns.Release(1)
	p.mu.Lock()
	if keep = keep && !p.closed; keep {
		p.idle = append(p.idle, c)
	}
	p.mu.Unlock()
	if c != nil && !keep {
		c.discard()
	}
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		_ = c.Close()
	}
	p.idle, p.closed = nil, true
}
