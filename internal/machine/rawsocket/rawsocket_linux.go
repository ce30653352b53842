package rawsocket

import (
	"encoding/binary"
	"io"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock is returned, unwrapped, by a call that must be repeated once the socket is ready.
const ErrWouldBlock = unix.EAGAIN

// FD is a socket that does not block.
type FD int

func result(n, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// swapPort converts to or from the network's byte order.
func swapPort(port uint16) uint16 {
	return binary.NativeEndian.Uint16([]byte{byte(port >> 8), byte(port)})
}

// Dial begins a connection to an IPv4 address. The first Write says how that ended.
func Dial(to netip.AddrPort) (FD, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	peer := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: swapPort(to.Port()), Addr: to.Addr().As4()}
	_, _, errno := unix.RawSyscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&peer)), unix.SizeofSockaddrInet4)
	if errno != 0 && errno != unix.EINPROGRESS {
		_ = FD(fd).Close()
		return -1, errno
	}
	return FD(fd), nil
}

// Accept takes a connection from a listening socket.
func (fd FD) Accept() (FD, netip.AddrPort, error) {
	var from unix.RawSockaddrInet6
	size := uint32(unix.SizeofSockaddrInet6)
	socket, err := result(unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(fd),
		uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0))
	if err != nil {
		return -1, netip.AddrPort{}, err
	}
	peer := netip.AddrFrom16(from.Addr)
	if from.Family == unix.AF_INET {
		peer = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&from)).Addr)
	}
	return FD(socket), netip.AddrPortFrom(peer, swapPort(from.Port)), nil
}

// IsReady reports whether a call that needs an event of poll(2) may be worth its cost.
func (fd FD) IsReady(event int16) bool {
	asked, noWait := unix.PollFd{Fd: int32(fd), Events: event}, unix.Timespec{}
	ready, err := result(unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0))
	return ready > 0 || err != nil
}

// Read returns what has arrived, and io.EOF at the end of the stream.
func (fd FD) Read(p []byte) (int, error) { return fd.receive(p, 0) }

// Peek is like Read, but leaves the bytes unread.
func (fd FD) Peek(p []byte) (int, error) { return fd.receive(p, unix.MSG_PEEK) }

func (fd FD) receive(p []byte, flags uintptr) (int, error) {
	n, err := fd.transfer(unix.SYS_RECVFROM, p, flags)
	fd.afterReceive()
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

// Send sends as much as the socket has room for. If p is the last, its end leaves in one packet with that of the stream.
func (fd FD) Send(p []byte, last bool) (int, error) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if last {
		flags |= unix.MSG_MORE
	}
	fd.beforeSend()
	return fd.transfer(unix.SYS_SENDTO, p, flags)
}

func (fd FD) transfer(call uintptr, p []byte, flags uintptr) (int, error) {
	return result(unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0))
}

// Info returns what the kernel knows of a TCP connection.
func (fd FD) Info() (info unix.TCPInfo, err error) {
	size := uint32(unix.SizeofTCPInfo)
	_, err = result(unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd),
		unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0))
	return info, err
}

// CloseWrite ends the stream that is sent.
func (fd FD) CloseWrite() error {
	_, err := result(unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_WR, 0))
	return err
}

// Close must be the last call.
func (fd FD) Close() error {
	_, err := result(unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0))
	return err
}
