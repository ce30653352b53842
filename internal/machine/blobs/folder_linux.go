package blobs

import (
	"io"
	"iter"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/openfiles"
)

// Favour implements Store, by keeping files open. A cache of those that were read would remember who was asked for.
func (f *Folder) Favour(names iter.Seq[string]) {
	f.changing.Lock()
	defer f.changing.Unlock()
	old, next, most := f.favoured, make(map[string]openFile, len(f.favoured)), openfiles.ForPages()
	for name := range names {
		if len(next) == most {
			break
		}
		if file, isOpen := old[name]; isOpen {
			next[name] = file
		} else if fd, err := f.open(name); err == nil {
			file.File = os.NewFile(uintptr(fd), name)
			file.raw, _ = file.SyscallConn() // Only a nil file fails.
			next[name] = file
		}
	}
	f.mu.Lock()
	f.favoured = next
	f.mu.Unlock()
	for name, file := range old {
		if _, stays := next[name]; !stays {
			_ = file.Close() // It was only read.
		}
	}
}

// Peek implements Store.
func (f *Folder) Peek(name string, p []byte, offset int64) error {
	f.mu.RLock()
	file, isOpen := f.favoured[name]
	f.mu.RUnlock()
	if isOpen {
		var err error
		if file.raw.Control(func(fd uintptr) { err = peek(int(fd), p, offset) }) == nil {
			return err
		}
	}
	fd, err := f.open(name)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return peek(fd, p, offset)
}

func peek(fd int, p []byte, offset int64) error {
	began := time.Now()
	if readCached(fd, p, offset) {
		return nil
	}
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

// readCached never waits for the disk, so the scheduler need not hear of it. A busy core cannot pass for a slow disk here.
func readCached(fd int, p []byte, offset int64) (filled bool) {
	into := unix.Iovec{Base: unsafe.SliceData(p)}
	into.SetLen(len(p))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(fd), uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(p)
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
