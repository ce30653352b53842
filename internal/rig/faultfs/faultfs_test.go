package faultfs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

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
