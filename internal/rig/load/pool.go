package load

import (
	"bufio"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxWaiting bounds the queue for one relay. Past it, clients go straight to their other relays.
const maxWaiting = 2048

// errNotSent marks a request that cannot have reached the relay.
var errNotSent = errors.New("no connection to the relay")

func neverSent(err error) bool { return errors.Is(err, errNotSent) }

// A pool holds the connections to one relay, as a site's front proxy would.
type pool struct {
	address string
	turns   *semaphore.Weighted // one for each request under way
	waiting atomic.Int32
	refused atomic.Pointer[time.Time]

	mu   sync.Mutex
	idle []*conn
}

func newPool(address string, limit int) *pool {
	return &pool{address: address, turns: semaphore.NewWeighted(int64(limit))}
}

// do sends a request on a kept-alive connection, or on one of its own if fresh is set. The relay gets
// all of wait however long the queue was, or a backlog would end in every connection timing out.
func (p *pool) do(request []byte, fresh bool, wait time.Duration, r *response) error {
	if !p.enter(wait) {
		return errNotSent
	}
	defer p.turns.Release(1)
	deadline := time.Now().Add(wait)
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

// enter waits for a turn. The queue is a semaphore and not a channel, because the garbage collector
// takes quadratic time over thousands of goroutines that wait on one channel.
func (p *pool) enter(wait time.Duration) bool {
	if p.turns.TryAcquire(1) {
		return true
	}
	defer p.waiting.Add(-1)
	if p.waiting.Add(1) > maxWaiting {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), wait)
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
