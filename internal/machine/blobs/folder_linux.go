package blobs

import (
	"errors"
	"io"
	"iter"
	"os"
	"runtime"
	"sync"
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
			next[name] = openFile{os.NewFile(uintptr(fd), name), fd}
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

// A read that bypasses the cache needs a buffer which is aligned as the disk's blocks are.
const directBytes, directAlignment = 256 << 10, 4 << 10

var directBuffers = sync.Pool{New: func() any { return new([directBytes + directAlignment]byte) }}

// Reread implements Store. It reads the cache if the file system has no other way.
func (f *Folder) Reread(name string, p []byte) error {
	err := f.readDirect(name, p)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
		return f.ReadAt(name, p, 0)
	}
	return err
}

func (f *Folder) readDirect(name string, p []byte) error {
	fd, err := unix.Open(f.path(name), unix.O_RDONLY|unix.O_CLOEXEC|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	room, _ := directBuffers.Get().(*[directBytes + directAlignment]byte)
	defer directBuffers.Put(room)
	buffer := room[-uintptr(unsafe.Pointer(room))%directAlignment:][:directBytes]
	for offset := 0; offset < len(p); offset += directBytes {
		n, err := unix.Pread(fd, buffer, int64(offset))
		if err != nil {
			return err
		}
		if copy(p[offset:], buffer[:n]) < min(len(p)-offset, directBytes) {
			return io.ErrUnexpectedEOF
		}
	}
	const willNeed = 128 << 10 // The system may fetch no more for one call.
	for offset := 0; offset < len(p); offset += willNeed {
		_ = unix.Fadvise(fd, int64(offset), willNeed, unix.FADV_WILLNEED)
	}
	return nil
}

// Peek implements Store.
func (f *Folder) Peek(name string, p []byte, offset int64) error {
	_, err := f.peek(name, p, offset)
	return err
}

// Survey implements Store. A blob that cannot be read shows nothing.
func (f *Folder) Survey(places iter.Seq2[string, int64]) {
	f.survey(places, func(name string, offset int64) bool {
		wasCached, err := f.peek(name, make([]byte, 1), offset)
		return wasCached || err != nil
	})
}

func (f *Folder) peek(name string, p []byte, offset int64) (wasCached bool, err error) {
	f.mu.RLock()
	file, isOpen := f.favoured[name]
	wasCached = isOpen && readCached(file.fd, p, offset)
	f.mu.RUnlock()
	tried := isOpen
	if dir := f.opened.Load(); !tried && dir != nil {
		tried, wasCached = readClosed(dir, name, p, offset)
	}
	if wasCached {
		return true, nil
	}
	fd, err := f.open(name)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	if !tried && readCached(fd, p, offset) {
		return true, nil
	}
	began := time.Now()
	n, err := unix.Pread(fd, p, offset)
	if time.Since(began) >= f.readTime() { // No veil has hidden this read, so the next must be as slow.
		page := int64(os.Getpagesize())
		from, to := offset/page*page, (offset+int64(len(p))+page-1)/page*page
		_ = unix.Fadvise(fd, from, to-from, unix.FADV_DONTNEED)
	}
	if err == nil && n < len(p) {
		return false, io.ErrUnexpectedEOF
	}
	return false, err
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
		fd, err = unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	if err == nil {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) // What the system read ahead would stay in its cache.
	}
	return fd, err
}

// Go's own timers wait whole milliseconds from when the process falls idle, which would show the
// fraction that the reads took. The kernel's do not.
type timer struct {
	fd   int
	file *os.File
}

var idleTimers = make(chan timer, 64)

// Veil implements Store.
func (f *Folder) Veil(reads int) (lift func()) {
	length := f.length(reads)
	if length == 0 {
		return func() {}
	}
	var t timer
	select {
	case t = <-idleTimers:
	default:
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return sleepingVeil(length)
		}
		t = timer{fd, os.NewFile(uintptr(fd), "timer")}
	}
	if unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(length))}, nil) != nil {
		_ = t.file.Close()
		return sleepingVeil(length)
	}
	return t.wait
}

func (t timer) wait() {
	var expiries [8]byte
	raw, _ := t.file.SyscallConn() // It fails only without a file.
	_ = raw.Read(func(fd uintptr) bool {
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expiries)), uintptr(len(expiries)))
		return errno != unix.EAGAIN
	})
	select {
	case idleTimers <- t:
	default:
		_ = t.file.Close()
	}
}
