package blobs

import (
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// ReadAt implements Store. It opens the file each time: a cache of open files would remember who was asked for.
func (f *Folder) ReadAt(name string, p []byte, offset int64) error {
	began := time.Now()
	fd, err := f.open(name)
	if err != nil {
		return err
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

func (f *Folder) open(name string) (int, error) {
	dir := f.opened.Load()
	if dir == nil {
		var err error
		if dir, err = os.Open(f.dir); err != nil {
			return 0, err
		}
		f.opened.Store(dir)
	}
	defer runtime.KeepAlive(dir)
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOATIME, 0)
	if err != nil { // Only its owner may read a file and leave no time on the disk.
		return unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	return fd, nil
}

// Go's own timers wait whole milliseconds from when the process falls idle, which would show the
// fraction that the reads took. The kernel's do not.
type timer struct {
	fd   int
	file *os.File
}

var idleTimers = make(chan timer, 64)

// Veil implements Store.
func (*Folder) Veil(reads int) (lift func()) {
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
