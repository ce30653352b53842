package intake

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/visitor"
)

// cork holds back the end of what is written until the stream is closed, so that one packet carries both.
func cork(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }

func stateOf(fd uintptr) socketState {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return socketState{}
	}
	return socketState{
		ended: info.State != unix.BPF_TCP_ESTABLISHED, reset: info.State == unix.BPF_TCP_CLOSE,
		roundTrip: time.Duration(info.Rtt) * time.Microsecond, silent: time.Duration(info.Last_data_recv) * time.Millisecond,
	}
}

// admit hangs up on waiting connections until it meets one for the server. It returns nil if none
// waits, and an error if package net must accept the next.
func (p *porch) admit(ln net.Listener) (socket net.Conn, err error) {
	tcp, ok := ln.(*net.TCPListener)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	raw, err := tcp.SyscallConn()
	for socket == nil && err == nil {
		closed := raw.Control(func(fd uintptr) { socket, err = p.admitOne(int(fd)) })
		err = cmp.Or(closed, err)
	}
	if errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return socket, err
}

func (p *porch) admitOne(listening int) (socket net.Conn, err error) {
	fd, from, err := syscall.Accept4(listening, unix.SOCK_CLOEXEC)
	if err != nil {
		return nil, err
	}
	var peer netip.Addr
	switch from := from.(type) {
	case *syscall.SockaddrInet4:
		peer = netip.AddrFrom4(from.Addr)
	case *syscall.SockaddrInet6:
		peer = netip.AddrFrom16(from.Addr)
	}
	isLate := func() bool { return stateOf(uintptr(fd)).isLate() }
	if n, _, err := syscall.Recvfrom(fd, p.peeked[:], unix.MSG_PEEK|unix.MSG_DONTWAIT); err == nil && p.turnsAway(visitor.Plain(peer), p.peeked[:n], isLate) {
		return nil, unix.Close(fd) // With the request unread, that is one reset.
	}
	file := os.NewFile(uintptr(fd), "")
	defer file.Close()
	return net.FileConn(file)
}
