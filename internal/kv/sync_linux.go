package kv

import (
	"strings"
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/clock"
)

// systemFS lets a one-core node work while it syncs. Go takes every system call
// for a short one, and may leave the core idle for 10 ms before it runs anything
// else, so that a sync stops all clients and peers.
func systemFS() vfs.FS { return yieldingFS{vfs.Default} }

type yieldingFS struct{ vfs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := yielding(fs.FS.Create(name, category))
	if err == nil && strings.HasSuffix(name, ".sst") {
		file = &pacedFile{File: file}
	}
	return file, err
}

func (fs yieldingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return yielding(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs yieldingFS) OpenDir(name string) (vfs.File, error) { return yielding(fs.FS.OpenDir(name)) }

func yielding(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

// pacedFile makes a flush or compaction step aside for clients between its writes.
type pacedFile struct {
	vfs.File
	pacer clock.Pacer
}

func (f *pacedFile) Write(p []byte) (int, error) {
	f.pacer.Pace()
	return f.File.Write(p)
}

type yieldingFile struct{ vfs.File }

func (f yieldingFile) Sync() error     { return f.sync(syscall.SYS_FSYNC) }
func (f yieldingFile) SyncData() error { return f.sync(syscall.SYS_FDATASYNC) }

func (f yieldingFile) sync(call uintptr) error {
	for {
		switch errno := blockingSyscall(call, f.Fd()); errno {
		case 0:
			return nil
		case syscall.EINTR:
		default:
			return errno
		}
	}
}

// blockingSyscall is syscall.Syscall, but hands the core on first.
// Until exitsyscall nothing may grow the stack or be instrumented, which
// RawSyscall6 ensures and RawSyscall does not.
//
//go:nosplit
//go:norace
func blockingSyscall(call, fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(call, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime has promised to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
