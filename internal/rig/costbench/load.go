package main

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// latencyLimit is the p99, in milliseconds, up to which a rate counts.
	latencyLimit = 50
	// A search first fills every queue for warmTime, so that its steps show what lasts.
	warmTime, stepTime = 5 * time.Second, 2 * time.Second
	// backOff is how long a client that waits for its answers rests after a "retry".
	backOff = 100 * time.Millisecond
)

// ladder is the heads in flight in each step of a search for the best rate.
var ladder = []int{64, 128, 192, 256, 384}

// A sender is one connection. It says how many of a body's heads were acknowledged, and fails
// for any answer that is neither that nor a "retry".
type sender func(body []byte) (taken int, err error)

// A load is a stream of requests, whose connections last from one run to the next.
type load struct {
	each int // heads in a body
	next func() []byte
	dial func(connection int) sender

	senders []sender
}

// A tally counts heads, and has the time of each answer.
type tally struct {
	elapsed        time.Duration
	offered, taken int
	took           []time.Duration
}

func (t tally) rate() float64    { return float64(t.taken) / t.elapsed.Seconds() }
func (t tally) p99() float64     { return quantile(t.took, 0.99) }
func (t tally) retried() float64 { return 100 * float64(t.offered-t.taken) / float64(t.offered) }

func (t *tally) add(more tally) {
	t.elapsed, t.offered, t.taken, t.took = t.elapsed+more.elapsed, t.offered+more.offered, t.taken+more.taken, append(t.took, more.took...)
}

// quantile returns the q-th of the durations, in milliseconds.
func quantile(durations []time.Duration, q float64) float64 {
	if len(durations) == 0 {
		return math.NaN()
	}
	slices.Sort(durations)
	return durations[int(q*float64(len(durations)-1))].Seconds() * 1000
}

// run has up to inFlight heads under way. With a rate, in heads a second, each request is timed
// from when it was due. With 0, a connection sends as soon as it has its last answer.
func (l *load) run(ctx context.Context, inFlight int, rate float64, length time.Duration) (total tally, err error) {
	for len(l.senders) < inFlight/l.each {
		l.senders = append(l.senders, l.dial(len(l.senders)))
	}
	var mu sync.Mutex
	var scheduled atomic.Int64
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, send := range l.senders[:inFlight/l.each] {
		group.Go(func() error {
			var own tally
			for ctx.Err() == nil && time.Since(start) < length {
				body, due := l.next(), time.Now()
				if rate > 0 {
					due = start.Add(time.Duration(float64(scheduled.Add(int64(l.each))) / rate * float64(time.Second)))
					if due.Sub(start) >= length {
						break
					}
					time.Sleep(time.Until(due))
				}
				taken, err := send(body)
				if err != nil {
					return err
				}
				own.offered, own.taken, own.took = own.offered+l.each, own.taken+taken, append(own.took, time.Since(due))
				if taken < l.each && rate == 0 {
					time.Sleep(backOff)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			total.add(own)
			return ctx.Err()
		})
	}
	err = group.Wait()
	total.elapsed = time.Since(start)
	return total, err
}

// climb returns the step of the ladder that has the best rate with room under latencyLimit.
// etcd and a relay go through the same search.
func (l *load) climb(ctx context.Context, b *bench) (inFlight int, err error) {
	if _, err := l.run(ctx, ladder[1], 0, warmTime); err != nil {
		return 0, err
	}
	inFlight, best := ladder[0], 0.0
	for _, step := range ladder {
		got, err := l.run(ctx, step, 0, stepTime)
		if err != nil {
			return 0, err
		}
		if b.verbose {
			b.note("(%d: %.0f/s, p50 %.0f p99 %.0f ms)", step, got.rate(), quantile(got.took, 0.5), got.p99())
		}
		if got.p99() < 0.85*latencyLimit && got.rate() > best {
			inFlight, best = step, got.rate()
		}
	}
	return inFlight, nil
}
