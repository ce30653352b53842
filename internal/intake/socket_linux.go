//go:build linux && !race

package intake

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never wait, so they go past Go's scheduler, which would hand a
// busy relay's only core to another thread during the slower ones.

// receive reads what a socket holds.
func receive(fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_DONTWAIT, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, errWouldWait
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return int(n), nil
}

// transmit writes as much as a socket takes at once. An error is left for the write of the rest to find.
func transmit(fd uintptr, p []byte) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
