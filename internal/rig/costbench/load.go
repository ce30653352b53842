package main

import (
	"context"
	"crypto/tls"
	"fmt"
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
	connections int
	// rate is the hand-ins offered each second, each timed from its scheduled
	// moment. With 0, a connection sends as soon as it has its last answer.
	rate float64
	// tls, if not nil, gives each hand-in a TLS connection of its own.
	tls *tls.Config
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
		return 0
	}
	slices.Sort(durations)
	return durations[int(q*float64(len(durations)-1))].Seconds() * 1000
}

// A loadRun is one load in progress.
type loadRun struct {
	load
	start, end time.Time
	tickets    atomic.Int64

	mu    sync.Mutex
	total tally
}

// run offers the load to addr for the given time.
func (l load) run(ctx context.Context, addr string, duration time.Duration) (tally, error) {
	clients := make([]*client, l.connections)
	for i := range clients {
		clients[i] = newClient(addr, l.tls)
		defer clients[i].close()
		if l.tls == nil {
			if err := clients[i].connect(); err != nil {
				return tally{}, err
			}
		}
	}
	r := &loadRun{load: l, start: time.Now()}
	r.end = r.start.Add(duration)
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range clients {
		group.Go(func() error { return r.drive(ctx, c) })
	}
	err := group.Wait()
	r.total.elapsed = time.Since(r.start)
	return r.total, err
}

func (r *loadRun) drive(ctx context.Context, c *client) error {
	var own tally
	for ctx.Err() == nil {
		i, due := int(r.tickets.Add(1)-1), time.Now()
		if due.After(r.end) {
			break
		}
		if r.rate > 0 {
			if due = r.start.Add(time.Duration(float64(i) / r.rate * float64(time.Second))); due.After(r.end) {
				break
			}
			time.Sleep(time.Until(due))
		}
		body := r.body(i)
		if body == nil {
			break
		}
		status, answer, err := c.post(r.path, body)
		if err != nil {
			return err
		}
		took := time.Since(due)
		switch acknowledged, err := r.check(i, status, answer); {
		case err != nil:
			return fmt.Errorf("wrong answer %d %.300q: %w", status, answer, err)
		case acknowledged:
			own.acknowledged = append(own.acknowledged, took)
		default:
			own.retried = append(own.retried, took)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.total.acknowledged = append(r.total.acknowledged, own.acknowledged...)
	r.total.retried = append(r.total.retried, own.retried...)
	return ctx.Err()
}
