package load

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/rawsocket"
)

// The poller rests for pollRest, and for socketRest more for each socket that waits.
// A measured latency is too long by up to that rest, and never too short.
const (
	pollRest   = time.Millisecond
	socketRest = 2 * time.Microsecond
)

// A poller looks at all waiting sockets now and then. With Go's own, each answer would wake a thread
// of the driver, and on loopback the relay would pay for that, as it never does for a real client.
type poller struct {
	mu      sync.Mutex
	added   []waiter
	running bool
}

type waiter struct {
	unix.PollFd
	deadline time.Time
	ended    chan error
}

var sockets poller

// await returns once the socket is ready or broken, or else at the deadline, if that is not zero.
func (p *poller) await(fd rawsocket.FD, events int16, deadline time.Time) error {
	w := waiter{unix.PollFd{Fd: int32(fd), Events: events}, deadline, make(chan error, 1)}
	p.mu.Lock()
	if p.added = append(p.added, w); !p.running {
		p.running = true
		go p.run()
	}
	p.mu.Unlock()
	return <-w.ended
}

func (p *poller) run() {
	var waiting []waiter
	var asked []unix.PollFd
	for {
		time.Sleep(pollRest + time.Duration(len(waiting))*socketRest)
		if waiting = p.gather(waiting); len(waiting) == 0 {
			return
		}
		asked = asked[:0]
		for _, w := range waiting {
			asked = append(asked, w.PollFd)
		}
		_, _ = unix.Poll(asked, 0) // After a signal none is ready, until the next look.
		now, still := time.Now(), waiting[:0]
		for i, w := range waiting {
			switch {
			case !w.deadline.IsZero() && now.After(w.deadline):
				w.ended <- os.ErrDeadlineExceeded
			case asked[i].Revents != 0:
				w.ended <- nil
			default:
				still = append(still, w)
			}
		}
		waiting = still
	}
}

// gather appends the new waiters. If there are none at all, the next one starts the poller again.
func (p *poller) gather(waiting []waiter) []waiter {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting, p.added = append(waiting, p.added...), p.added[:0]
	p.running = len(waiting) > 0
	return waiting
}
