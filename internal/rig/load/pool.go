package load

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// errNotSent marks a request that cannot have reached the relay.
var errNotSent = errors.New("no connection to the relay")

func neverSent(err error) bool { return errors.Is(err, errNotSent) }

// A pool holds the connections to one relay, as a site's front proxy would.
type pool struct {
	address string
	slots   chan struct{} // one token for each request under way
	refused atomic.Pointer[time.Time]

	mu   sync.Mutex
	idle []*conn
}

func newPool(address string, limit int) *pool {
	return &pool{address: address, slots: make(chan struct{}, limit)}
}

// do sends a request on a kept-alive connection, or on one of its own if fresh is set.
func (p *pool) do(request []byte, fresh bool, deadline time.Time, r *response) error {
	if !p.enter(deadline) {
		return errNotSent
	}
	defer func() { <-p.slots }()
	kept := p.take(fresh)
	if kept != nil {
		// The relay may have closed an idle connection. That is no failure, so dial a new one.
		if err := p.exchange(kept, request, deadline, r); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	c, err := p.dial(deadline)
	if err != nil && kept == nil {
		return errors.Join(errNotSent, err)
	}
	if err != nil {
		return err
	}
	return p.exchange(c, request, deadline, r)
}

// dial remembers a refusal for a moment. Otherwise a dead relay costs the driver more than a live one.
func (p *pool) dial(deadline time.Time) (*conn, error) {
	const memory = 50 * time.Millisecond
	if at := p.refused.Load(); at != nil && time.Since(*at) < memory {
		return nil, syscall.ECONNREFUSED
	}
	dialed, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", p.address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.refused.Store(new(time.Now()))
	}
	if err != nil {
		return nil, err
	}
	return &conn{dialed, bufio.NewReader(dialed)}, nil
}

func (p *pool) enter(deadline time.Time) bool {
	select {
	case p.slots <- struct{}{}:
		return true
	default:
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case p.slots <- struct{}{}:
		return true
	case <-timer.C:
		return false
	}
}

func (p *pool) take(fresh bool) (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 && !fresh {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}

func (p *pool) exchange(c *conn, request []byte, deadline time.Time, r *response) error {
	err := errors.Join(c.SetDeadline(deadline), c.roundTrip(request, r))
	if err != nil || r.closing {
		_ = c.Close()
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
	return nil
}

func (p *pool) close() {
	for c := p.take(false); c != nil; c = p.take(false) {
		_ = c.Close()
	}
}
