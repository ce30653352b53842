package intake

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/rawsocket"
)

// A leanSocket is a connection that joins Go's poller only if it has to wait. Most never do:
// the request is there when it is accepted, and the answer fits the kernel's buffer.
// One goroutine uses it, and any may close it.
type leanSocket struct {
	local   net.Addr
	peer    netip.AddrPort
	last    bool
	awaited bool // the listener was idle when it came
	crowded bool // see socketState

	// A deadline becomes a timer only when the socket waits.
	readBy, writeBy time.Time

	mu     sync.Mutex // held during each use of fd, whose number may be another's after Close
	fd     rawsocket.FD
	polled *os.File // owns fd, once it is set
	closed bool
}

func (s *leanSocket) ifOpen(call func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	return call()
}

// persist repeats a call for as long as it would block.
func (s *leanSocket) persist(event int16, deadline time.Time, call func() error) error {
	if !deadline.IsZero() && time.Until(deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	for {
		if err := s.ifOpen(call); !errors.Is(err, rawsocket.ErrWouldBlock) {
			return err
		}
		if err := s.await(event, deadline); err != nil {
			return err
		}
	}
}

func (s *leanSocket) await(event int16, deadline time.Time) error {
	if err := s.ifOpen(func() error {
		if s.polled == nil {
			s.polled = os.NewFile(uintptr(s.fd), "client")
		}
		return s.polled.SetDeadline(deadline)
	}); err != nil {
		return err
	}
	raw, _ := s.polled.SyscallConn() // It fails only without a file.
	wait := raw.Write
	if event == unix.POLLIN {
		wait = raw.Read
	}
	_, err := awaitEvent(wait, event)
	return err
}

// awaitEvent asks the system only before it waits: the poller has forgotten earlier events, but wakes it for the next.
func awaitEvent(wait func(isReady func(fd uintptr) bool) error, event int16) (waited bool, err error) {
	err = wait(func(fd uintptr) bool {
		if waited {
			return true
		}
		waited = !rawsocket.FD(fd).IsReady(event)
		return !waited
	})
	return waited, err
}

func (s *leanSocket) Read(p []byte) (n int, err error) {
	err = s.persist(unix.POLLIN, s.readBy, func() (err error) {
		n, err = s.fd.Read(p)
		return err
	})
	return n, err
}

func (s *leanSocket) Write(p []byte) (sent int, err error) {
	err = s.persist(unix.POLLOUT, s.writeBy, func() (err error) {
		for err == nil && sent < len(p) {
			var n int
			n, err = s.fd.Send(p[sent:], s.last)
			sent += n
		}
		return err
	})
	return sent, err
}

func (s *leanSocket) hasQueued() bool { return !s.awaited }

func (s *leanSocket) holdTheEnd() { s.last = true }

func (s *leanSocket) CloseWrite() error { return s.ifOpen(s.fd.CloseWrite) }

func (s *leanSocket) Close() error {
	err := s.ifOpen(func() error {
		s.closed = true
		return nil
	})
	switch {
	case err != nil:
		return err
	case s.polled != nil:
		return s.polled.Close()
	}
	return s.fd.Close()
}

func (s *leanSocket) state() (state socketState) {
	_ = s.ifOpen(func() error { // A closed socket has the zero state.
		if info, err := s.fd.Info(); err == nil {
			state = socketState{
				crowded: s.crowded, ended: info.State != unix.BPF_TCP_ESTABLISHED, reset: info.State == unix.BPF_TCP_CLOSE,
				roundTrip: time.Duration(info.Rtt) * time.Microsecond, silent: time.Duration(info.Last_data_recv) * time.Millisecond,
			}
		}
		return nil
	})
	return state
}

func (s *leanSocket) LocalAddr() net.Addr  { return s.local }
func (s *leanSocket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.peer) }

func (s *leanSocket) SetDeadline(t time.Time) error {
	s.readBy, s.writeBy = t, t
	return nil
}

func (s *leanSocket) SetReadDeadline(t time.Time) error {
	s.readBy = t
	return nil
}

func (s *leanSocket) SetWriteDeadline(t time.Time) error {
	s.writeBy = t
	return nil
}
