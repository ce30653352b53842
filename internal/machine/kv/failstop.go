package kv

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/timing"
)

// Syncs counts how often this process's stores have synced a file or a folder.
var Syncs atomic.Int64

// failStopFS ends the process at the first write that fails, before Pebble sees the error: it
// has several ways to crash on one. It also shows each operation to the watchdog.
type failStopFS struct {
	vfs.FS
	disk *Disk
}

// written ends an operation that changes the disk. An error while the store opens is its caller's.
func (d *Disk) written(running *atomic.Int32, err *error) {
	running.Add(-1)
	if *err != nil && d.opened.Load() {
		d.check(*err)
	}
}

func (fs failStopFS) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return failStopFile{file, fs.disk}, nil
}

func (fs failStopFS) Create(name string, category vfs.DiskWriteCategory) (_ vfs.File, err error) {
	defer fs.disk.written(fs.disk.watchdog.begin(), &err)
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs failStopFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (_ vfs.File, err error) {
	defer fs.disk.written(fs.disk.watchdog.begin(), &err)
	return fs.wrap(fs.FS.ReuseForWrite(old, name, category))
}

func (fs failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.disk.watchdog.begin().Add(-1)
	return fs.wrap(fs.FS.Open(name, options...))
}

func (fs failStopFS) OpenDir(name string) (vfs.File, error) {
	defer fs.disk.watchdog.begin().Add(-1)
	return fs.wrap(fs.FS.OpenDir(name))
}

func (fs failStopFS) Unwrap() vfs.FS { return fs.FS }

type failStopFile struct {
	vfs.File
	disk *Disk
}

func (f failStopFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.disk.watchdog.begin().Add(-1)
	return f.File.ReadAt(p, offset)
}

// Preallocate may fail, since not every file system can.
func (f failStopFile) Preallocate(offset, length int64) error {
	defer f.disk.watchdog.begin().Add(-1)
	return f.File.Preallocate(offset, length)
}

func (f failStopFile) Write(p []byte) (_ int, err error) {
	defer f.disk.written(f.disk.watchdog.begin(), &err)
	return f.File.Write(p)
}

func (f failStopFile) WriteAt(p []byte, offset int64) (_ int, err error) {
	defer f.disk.written(f.disk.watchdog.begin(), &err)
	return f.File.WriteAt(p, offset)
}

func (f failStopFile) Sync() (err error) {
	defer f.disk.written(f.disk.watchdog.begin(), &err)
	defer timing.Sync.Since(time.Now())
	Syncs.Add(1)
	return f.File.Sync()
}

func (f failStopFile) SyncData() (err error) {
	defer f.disk.written(f.disk.watchdog.begin(), &err)
	defer timing.Sync.Since(time.Now())
	Syncs.Add(1)
	return f.File.SyncData()
}

func (f failStopFile) SyncTo(length int64) (_ bool, err error) {
	defer f.disk.written(f.disk.watchdog.begin(), &err)
	return f.File.SyncTo(length)
}

func (f failStopFile) Close() (err error) {
	defer f.disk.written(f.disk.watchdog.begin(), &err)
	return f.File.Close()
}
