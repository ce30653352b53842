//go:build amd64 || arm64

package blobs

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/rawsocket"
)

// readClosed is readCached for a file that is not open. It tries that only if the system has the name in its cache.
// Ordinary calls would wake the runtime's monitor thread, which costs more than the look-up.
func readClosed(dir *os.File, name string, p []byte, offset int64) (tried, filled bool) {
	const resolveCached = 0x20
	defer runtime.KeepAlive(dir)
	path, how := append([]byte(name), 0), unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NOATIME, Resolve: resolveCached}
	fd, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, dir.Fd(), uintptr(unsafe.Pointer(&path[0])), uintptr(unsafe.Pointer(&how)), unix.SizeofOpenHow, 0, 0)
	if errno != 0 {
		return false, false
	}
	defer func() { _ = rawsocket.FD(fd).Close() }() // It was only read.
	_, _, errno = unix.RawSyscall6(unix.SYS_FADVISE64, fd, 0, 0, unix.FADV_RANDOM, 0, 0)
	return errno == 0, errno == 0 && readCached(int(fd), p, offset)
}
