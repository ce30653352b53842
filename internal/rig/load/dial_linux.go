package load

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// dialTCP spares each connection some of package net's system calls, a context,
// and on loopback a trip through the poller.
func dialTCP(address string, deadline time.Time) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil || !to.Addr().Is4() {
		return dialAny(address, deadline)
	}
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	_ = syscall.SetsockoptLinger(fd, syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}) // as in dialAny
	peer := &syscall.SockaddrInet4{Port: int(to.Port()), Addr: to.Addr().As4()}
	failure := syscall.Connect(fd, peer)
	file := os.NewFile(uintptr(fd), address)
	raw, err := file.SyscallConn()
	if err = cmp.Or(err, file.SetDeadline(deadline)); err == nil && errors.Is(failure, syscall.EINPROGRESS) {
		err = raw.Write(func(uintptr) bool {
			failure = syscall.Connect(fd, peer) // A second call reports on the first.
			return !errors.Is(failure, syscall.EALREADY)
		})
	}
	if err = cmp.Or(err, failure); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return socket{file}, nil
}

type socket struct{ *os.File }

func (socket) LocalAddr() net.Addr  { return nil }
func (socket) RemoteAddr() net.Addr { return nil }
