package faultfs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlySyncedWritesReachTheDisk(t *testing.T) {
	disk, path := New(vfs.Default), filepath.Join(t.TempDir(), "log")
	f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	write := func(text string) error {
		_, err := f.Write([]byte(text))
		return err
	}
	step := func(err, wantErr error, want string) {
		t.Helper()
		got, readErr := os.ReadFile(path)
		if !errors.Is(err, wantErr) || readErr != nil || string(got) != want {
			t.Fatalf("got %v with %q on disk (%v), want %v with %q", err, got, readErr, wantErr, want)
		}
	}
	step(write("a"), nil, "")
	_, err = f.SyncTo(1)
	step(err, nil, "")
	step(f.SyncData(), nil, "a")
	step(write("b"), nil, "a")
	disk.SetFull(true)
	step(write("c"), syscall.ENOSPC, "a")
	step(f.Sync(), syscall.ENOSPC, "a")
	disk.SetFull(false)
	step(f.Close(), nil, "ab")
}

func TestAHungDiskKeepsASyncWaiting(t *testing.T) {
	disk := New(vfs.Default)
	f, err := disk.Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.Write([]byte("a")); err != nil {
		t.Fatal(err)
	}
	const hangs = 100 * time.Millisecond
	began := time.Now()
	disk.SetHung(true)
	time.AfterFunc(hangs, func() { disk.SetHung(false) })
	if err := f.Sync(); err != nil || time.Since(began) < hangs {
		t.Errorf("the sync returned %v after %v", err, time.Since(began))
	}
}
