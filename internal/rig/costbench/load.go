package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A load is a stream of hand-ins.
type load struct {
	path string
	// body returns the i-th hand-in, or nil when there are no more.
	body func(i int) []byte
	// check says whether an answer acknowledges its hand-in. It returns an
	// error for one that is neither that nor a "retry".
	check       func(i, status int, answer []byte) (acknowledged bool, err error)
	connections int // at most
	// rate is the hand-ins offered each second, each timed from its scheduled
	// moment. With 0, a connection sends as soon as it has its last answer.
	rate float64
	// visitors, if not 0, is how many addresses the hand-ins come from.
	visitors int
	// tls, if not nil, gives each hand-in a TLS connection of its own.
	tls *tls.Config
	// proxy, if not nil, keeps the connections from one run to the next.
	proxy *proxy
}

// A proxy is the idle connections to one server.
type proxy struct{ idle []*client }

func (p *proxy) close() {
	for _, c := range p.idle {
		c.close()
	}
}

// A tally is the result of a load: how long each answer took.
type tally struct {
	elapsed               time.Duration
	acknowledged, retried []time.Duration
}

func (t tally) rate() float64 { return float64(len(t.acknowledged)) / t.elapsed.Seconds() }

// quantile returns the q-th of the durations, in milliseconds.
func quantile(durations []time.Duration, q float64) float64 {
	if len(durations) == 0 {
		return math.NaN()
	}
	slices.Sort(durations)
	return durations[int(q*float64(len(durations)-1))].Seconds() * 1000
}

// A loadRun is one load in progress.
type loadRun struct {
	load
	addr string

	mu    sync.Mutex
	pool  *proxy
	total tally
}

// run offers the load to addr for the given time.
func (l load) run(ctx context.Context, addr string, duration time.Duration) (tally, error) {
	r, start := &loadRun{load: l, addr: addr, pool: l.proxy}, time.Now()
	if r.pool == nil {
		r.pool = new(proxy)
		defer r.pool.close()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.connections)
	if l.rate > 0 {
		r.openLoop(ctx, group, start.Add(duration))
	} else {
		r.closedLoop(ctx, group, start.Add(duration))
	}
	err := group.Wait()
	r.total.elapsed = time.Since(start)
	return r.total, err
}

func (r *loadRun) openLoop(ctx context.Context, group *errgroup.Group, end time.Time) {
	interval := time.Duration(float64(time.Second) / r.rate)
	for i, next := 0, time.Now(); ctx.Err() == nil && next.Before(end) && time.Now().Before(end); i++ {
		due := next
		time.Sleep(time.Until(due))
		group.Go(func() error {
			_, err := r.handIn(i, due)
			return err
		})
		next = next.Add(interval)
	}
}

func (r *loadRun) closedLoop(ctx context.Context, group *errgroup.Group, end time.Time) {
	var tickets atomic.Int64
	for range r.connections {
		group.Go(func() error {
			for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = time.Now() {
				if sent, err := r.handIn(int(tickets.Add(1)-1), now); !sent || err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
}

// handIn sends the i-th hand-in, unless there is none, and checks its answer.
func (r *loadRun) handIn(i int, due time.Time) (sent bool, err error) {
	body := r.body(i)
	if body == nil {
		return false, nil
	}
	c := r.takeClient()
	status, answer, err := c.post(r.path, body)
	took, acknowledged := time.Since(due), false
	if err == nil {
		if acknowledged, err = r.check(i, status, answer); err != nil {
			err = fmt.Errorf("wrong answer %d %.300q: %w", status, answer, err)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pool.idle = append(r.pool.idle, c)
	if acknowledged {
		r.total.acknowledged = append(r.total.acknowledged, took)
	} else {
		r.total.retried = append(r.total.retried, took)
	}
	return true, err
}

// takeClient reuses the connection that was idle last, as a front proxy does.
func (r *loadRun) takeClient() *client {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.pool.idle) == 0 {
		c := newClient(r.addr, r.tls)
		c.visitors = cmp.Or(r.visitors, c.visitors)
		return c
	}
	c := r.pool.idle[len(r.pool.idle)-1]
	r.pool.idle = r.pool.idle[:len(r.pool.idle)-1]
	return c
}
