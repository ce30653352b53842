package intake

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/rawsocket"
	"keelstone.example/treepollen/internal/machine/visitor"
)

// A leanListener accepts leanSockets.
type leanListener struct {
	net.Listener
	// Package net lets nobody else wait on a listener, so these are a copy.
	file *os.File
	raw  syscall.RawConn
	// crowded is looked up once in acceptedAtOnce connections.
	taken   atomic.Uint32
	crowded atomic.Bool
}

// lean returns a listener to use and close in place of ln.
func lean(ln net.Listener) net.Listener {
	tcp, ok := ln.(*net.TCPListener)
	if !ok {
		return ln
	}
	file, err := tcp.File()
	if err != nil {
		return ln // Its Accept will say what is wrong.
	}
	raw, _ := file.SyscallConn() // It fails only without a file.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // Connections inherit it.
	})
	return &leanListener{Listener: ln, file: file, raw: raw}
}

func (l *leanListener) Close() error { return errors.Join(l.Listener.Close(), l.file.Close()) }

func (l *leanListener) Accept() (net.Conn, error) {
	for {
		waited, err := awaitEvent(l.raw.Read, unix.POLLIN)
		if err != nil {
			return nil, net.ErrClosed
		}
		if s, err := l.take(); err != nil {
			return nil, err
		} else if s != nil {
			s.awaited = waited
			return s, nil
		}
	}
}

// take returns nil if no connection waits. To find that out costs nearly as much as to accept one.
func (l *leanListener) take() (s *leanSocket, failure error) {
	if l.raw.Control(func(listening uintptr) {
		if fd, peer, err := rawsocket.FD(listening).Accept(); err == nil {
			s = &leanSocket{fd: fd, local: l.Addr(), peer: peer, crowded: l.isCrowded(rawsocket.FD(listening))}
		} else if !errors.Is(err, rawsocket.ErrWouldBlock) && !errors.Is(err, unix.ECONNABORTED) {
			failure = err
		}
	}) != nil {
		return nil, net.ErrClosed
	}
	return s, failure
}

func (l *leanListener) isCrowded(listening rawsocket.FD) bool {
	if l.taken.Add(1)%acceptedAtOnce == 0 {
		// Of a listener, these two fields have the length of its queue and the bound on that.
		info, err := listening.Info()
		l.crowded.Store(err == nil && info.Unacked > info.Sacked/4*3)
	}
	return l.crowded.Load()
}

// admit hangs up on waiting connections until it meets one for the server. It returns nil if none
// waits, and an error if the listener must accept the next.
func (p *porch) admit(ln net.Listener) (net.Conn, error) {
	l, ok := ln.(*leanListener)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	p.peeking.Lock()
	defer p.peeking.Unlock()
	for p.inARow = 0; ; p.inARow++ {
		s, err := l.take()
		if s == nil {
			return nil, err
		}
		isLate := func() bool { return s.state().isLate() }
		n, _ := s.fd.Peek(p.peeked[:])
		if !p.turnsAway(visitor.Plain(s.peer.Addr()), p.peeked[:n], isLate) {
			return s, nil
		}
		_ = s.Close() // With the request unread, that is one reset.
	}
}
