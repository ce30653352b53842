// Package faultfs is a disk that fails like a real one, without privileges.
//
// A killed process leaves its writes in the kernel's cache, so a kill alone never tests a sync.
// Here a write stays in the process until its file is synced or closed: killing the process then
// loses what a power cut may lose. Creations and renames reach the real disk at once, so a missing
// sync of a folder goes unnoticed.
package faultfs

import (
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS wraps the file system under a node's store.
type FS struct {
	vfs.FS
	full, hung atomic.Bool
}

// New wraps a file system.
func New(under vfs.FS) *FS { return &FS{FS: under} }

// SetFull makes creating, writing and syncing new data fail with ENOSPC, or work again.
func (d *FS) SetFull(full bool) { d.full.Store(full) }

// SetHung keeps creating, writing and syncing from returning, or lets them go on.
func (d *FS) SetHung(hung bool) { d.hung.Store(hung) }

func (d *FS) room(name string) error {
	for d.hung.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if d.full.Load() {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

// Create implements vfs.FS.
func (d *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.room(name); err != nil {
		return nil, err
	}
	f, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, name: name}, nil
}

// ReuseForWrite implements vfs.FS.
func (d *FS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.ReuseForWrite(oldName, name, category)
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, name: name}, nil
}

// Unwrap implements vfs.FS.
func (d *FS) Unwrap() vfs.FS { return d.FS }

type file struct {
	vfs.File
	disk *FS
	name string

	mu       sync.Mutex
	unsynced []byte
}

func (f *file) Write(p []byte) (int, error) {
	if err := f.disk.room(f.name); err != nil {
		return 0, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unsynced = append(f.unsynced, p...)
	return len(p), nil
}

func (f *file) flush() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.unsynced) == 0 {
		return nil
	}
	if err := f.disk.room(f.name); err != nil {
		return err
	}
	n, err := f.File.Write(f.unsynced)
	f.unsynced = f.unsynced[n:]
	return err
}

func (f *file) Sync() error {
	if err := f.flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo is allowed to make nothing durable, if it says so.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) Close() error {
	flushErr := f.flush()
	if err := f.File.Close(); err != nil {
		return err
	}
	return flushErr
}
