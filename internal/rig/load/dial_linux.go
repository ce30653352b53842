package load

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/rawsocket"
)

// dialTCP is dialAny at half the cost. The connection is for one goroutine at a time.
func dialTCP(address string, deadline time.Time) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil || !to.Addr().Is4() {
		return dialAny(address, deadline)
	}
	fd, err := rawsocket.Dial(to)
	if err != nil {
		return nil, err
	}
	_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // as in dialAny
	s := &socket{fd: fd, deadline: deadline}
	if _, err := s.Write(nil); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

type socket struct {
	fd       rawsocket.FD
	deadline time.Time
	asked    bool // from a write until the next read
	far      bool // its last answer took several polls
	polled   bool // the poller knows it
}

func (s *socket) Write(p []byte) (sent int, err error) {
	for s.asked = true; err == nil; {
		var n int
		n, err = s.fd.Send(p[sent:], false)
		if sent += n; errors.Is(err, rawsocket.ErrWouldBlock) {
			err = sockets.await(s, unix.EPOLLOUT)
		} else if sent == len(p) {
			break
		}
	}
	return sent, err
}

func (s *socket) Read(p []byte) (int, error) {
	if s.asked {
		s.asked = false
		defer func(began time.Time) { s.far = time.Since(began) > 3*pollRest }(time.Now())
		if s.far {
			_ = sockets.await(s, unix.EPOLLIN) // The next wait repeats an error.
		} else {
			time.Sleep(pollRest) // By then most answers are there, and need no poller.
		}
	}
	for {
		if n, err := s.fd.Read(p); !errors.Is(err, rawsocket.ErrWouldBlock) {
			return n, err
		}
		if err := sockets.await(s, unix.EPOLLIN); err != nil {
			return 0, err
		}
	}
}

func (s *socket) Close() error {
	defer func() { s.fd = -1 }()
	return s.fd.Close()
}

func (s *socket) SetDeadline(t time.Time) error {
	s.deadline = t
	return nil
}

func (s *socket) SetReadDeadline(t time.Time) error  { return s.SetDeadline(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.SetDeadline(t) }
func (*socket) LocalAddr() net.Addr                  { return nil }
func (*socket) RemoteAddr() net.Addr                 { return nil }
