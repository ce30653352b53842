package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A flood is a load on connections that are open before it starts. A hand-in
// that finds them all busy is sent late, and its time still runs from when it was due.
type flood struct {
	load
	addr   string
	length time.Duration
	// ownAddresses gives each connection a loopback address of its own.
	ownAddresses bool
	// inTurn uses every connection in turn, so that none stays in a CPU's cache.
	// Otherwise the one that was idle last goes next, as in a front proxy.
	inTurn bool
}

// An answer is what became of one hand-in. Its times are from the flood's start.
type answer struct {
	due, came    time.Duration
	acknowledged bool
}

// open makes the connections.
func (f flood) open() (clients []*client, err error) {
	for i := range f.connections {
		c := newClient(f.addr, nil)
		if f.ownAddresses {
			c.from = netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)})
		}
		if err := c.connect(); err != nil {
			closeAll(clients)
			return nil, err
		}
		clients = append(clients, c)
	}
	return clients, nil
}

func closeAll(clients []*client) {
	for _, c := range clients {
		c.close()
	}
}

// A stack is the idle connections.
type stack struct {
	mu      sync.Mutex
	clients []*client
}

func (s *stack) push(c *client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients = append(s.clients, c)
}

func (s *stack) pop() (c *client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.clients) - 1
	c, s.clients = s.clients[last], s.clients[:last]
	return c
}

// backlogTime is how long a flood goes on with hand-ins that are overdue.
const backlogTime = 2 * time.Second

// run returns once everything that was due within f.length has its answer, or
// backlogTime has shown that the server cannot keep up.
func (f flood) run(ctx context.Context, clients []*client, start time.Time) ([]answer, error) {
	var tickets atomic.Int64
	idle := &stack{clients: slices.Clone(clients)}
	answers := make([][]answer, len(clients))
	group, ctx := errgroup.WithContext(ctx)
	for n, c := range clients {
		group.Go(func() error {
			for ctx.Err() == nil {
				i, due := int(tickets.Add(1)-1), time.Since(start)
				if f.rate > 0 {
					due = time.Duration(float64(i) / f.rate * float64(time.Second))
				}
				if due >= f.length || time.Since(start) > f.length+backlogTime {
					break
				}
				time.Sleep(due - time.Since(start))
				if !f.inTurn {
					c = idle.pop()
				}
				acknowledged, err := f.handIn(c, i)
				if !f.inTurn {
					idle.push(c)
				}
				if err != nil {
					return err
				}
				answers[n] = append(answers[n], answer{due, time.Since(start), acknowledged})
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return slices.Concat(answers...), err
}

func (f flood) handIn(c *client, i int) (acknowledged bool, err error) {
	body := f.body(i)
	if body == nil {
		return false, errors.New("the load ran out of heads")
	}
	status, answer, err := c.post(f.path, body)
	if err != nil {
		return false, err
	}
	if acknowledged, err = f.check(i, status, answer); err != nil {
		err = fmt.Errorf("wrong answer %d %.300q: %w", status, answer, err)
	}
	return acknowledged, err
}

// between counts the answers that came in a span of time.
func between(answers []answer, from, to time.Duration) tally {
	t := tally{elapsed: to - from}
	for _, a := range answers {
		switch {
		case a.came < from || a.came >= to:
		case a.acknowledged:
			t.acknowledged = append(t.acknowledged, a.came-a.due)
		default:
			t.retried = append(t.retried, a.came-a.due)
		}
	}
	return t
}
