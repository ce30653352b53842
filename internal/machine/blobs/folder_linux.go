package blobs

import (
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ReadAt implements Store. It opens the file each time: a cache of open files would remember who was asked for.
func (f Folder) ReadAt(name string, p []byte, offset int64) error {
	began := time.Now()
	fd, err := unix.Open(f.path(name), unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOATIME, 0)
	if err != nil { // Only its owner may read a file and leave no time on the disk.
		if fd, err = unix.Open(f.path(name), unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
	}
	defer unix.Close(fd)
	n, err := unix.Pread(fd, p, offset)
	if time.Since(began) > readTime {
		// No veil hides so slow a disk, so the next reader must find it as slow.
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	}
	if err == nil && n < len(p) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Go's own timers wait whole milliseconds from when the process falls idle, which would show the
// fraction that the reads took. The kernel's do not.
type timer struct {
	fd   int
	file *os.File
}

var idleTimers = make(chan timer, 64)

// Veil implements Store.
func (Folder) Veil(reads int) (lift func()) {
	var t timer
	select {
	case t = <-idleTimers:
	default:
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return sleepingVeil(reads)
		}
		t = timer{fd, os.NewFile(uintptr(fd), "timer")}
	}
	if unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(veilTime(reads)))}, nil) != nil {
		_ = t.file.Close()
		return sleepingVeil(reads)
	}
	return t.wait
}

func (t timer) wait() {
	var expiries [8]byte
	_, _ = t.file.Read(expiries[:])
	select {
	case idleTimers <- t:
	default:
		_ = t.file.Close()
	}
}
