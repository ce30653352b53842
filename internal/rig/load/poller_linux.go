package load

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/must"
)

const (
	// pollRest is about the most by which a measured latency is too long. None is ever too short.
	pollRest = time.Millisecond
	// Deadlines are looked at once in so many polls.
	pollsPerSweep = 10
)

// A poller asks now and then which sockets are ready. With Go's own, each answer would wake a thread
// of the driver, and on loopback the relay would pay for that, as it never does for a real client.
type poller struct {
	mu      sync.Mutex
	epoll   int
	waiting map[int32]waiter
	running bool
}

type waiter struct {
	deadline time.Time
	woken    chan struct{}
}

func (w waiter) isLate(now time.Time) bool { return !w.deadline.IsZero() && now.After(w.deadline) }

var sockets poller

// await returns once the socket may be ready or broken, or its deadline has passed. It fails only if that was
// before the call, so a driver that was held up looks at the socket again before it takes a relay for silent.
func (p *poller) await(s *socket, events uint32) error {
	w := waiter{s.deadline, make(chan struct{})}
	if w.isLate(time.Now()) {
		return os.ErrDeadlineExceeded
	}
	p.add(int32(s.fd), w)
	event, change := unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: int32(s.fd)}, unix.EPOLL_CTL_ADD
	if s.polled {
		change = unix.EPOLL_CTL_MOD
	}
	s.polled = true
	err := unix.EpollCtl(p.epoll, change, int(s.fd), &event)
	if err != nil {
		p.wake(event)
	}
	<-w.woken
	runnable.Add(-1)
	return err
}

func (p *poller) add(fd int32, w waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == nil {
		p.epoll, p.waiting = must.Get(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), map[int32]waiter{}
	}
	if p.waiting[fd] = w; !p.running {
		p.running = true
		go p.run()
	}
}

func (p *poller) run() {
	ready := make([]unix.EpollEvent, 2*connections)
	for p.sweep() {
		for range pollsPerSweep {
			time.Sleep(pollRest)
			if n, err := unix.EpollWait(p.epoll, ready, 0); err == nil {
				p.wake(ready[:n]...)
			}
		}
	}
}

func (p *poller) wake(ready ...unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range ready {
		if w, waits := p.waiting[event.Fd]; waits {
			p.release(event.Fd, w)
		}
	}
}

func (p *poller) release(fd int32, w waiter) {
	delete(p.waiting, fd)
	runnable.Add(1)
	close(w.woken)
}

// sweep ends the waits that are late, and reports whether any is left. If not, the next one starts the poller again.
func (p *poller) sweep() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for fd, w := range p.waiting {
		if w.isLate(now) {
			p.release(fd, w)
		}
	}
	p.running = len(p.waiting) > 0
	return p.running
}
