package clock

import (
	"encoding/binary"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A bell is an eventfd that a goroutine rings for itself. Only the network
// poller can hear it, and Go asks the poller last.
type bell struct {
	inUse sync.Mutex
	conn  syscall.RawConn
}

var (
	bells [16]bell
	one   = binary.NativeEndian.AppendUint64(nil, 1)
)

// awaitPoll returns once all that could run has run, and Go has looked at the
// network. A sleep would waste the core, and its timer would jump the queue.
// It reports false, without waiting, if no bell is to be had.
func awaitPoll() bool {
	for i := range bells {
		if b := &bells[i]; b.inUse.TryLock() {
			defer b.inUse.Unlock()
			return b.open() && b.ring()
		}
	}
	return false
}

func (b *bell) open() bool {
	if b.conn == nil {
		if fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err == nil {
			b.conn, _ = os.NewFile(uintptr(fd), "bell").SyscallConn()
		}
	}
	return b.conn != nil
}

func (b *bell) ring() (rung bool) {
	err := b.conn.Read(func(fd uintptr) (done bool) {
		if rung {
			return true
		}
		_, err := syscall.Write(int(fd), one)
		rung = err == nil
		return !rung
	})
	return rung && err == nil
}
