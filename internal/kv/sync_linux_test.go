package kv

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSyncsReachTheKernelAndReportItsErrors(t *testing.T) {
	file, err := systemFS().Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.Sync(), file.SyncData(), file.Close()); err != nil {
		t.Fatal(err)
	}
	device, err := yielding(vfs.Default.Open("/dev/null")) // It cannot be synced.
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	for _, err := range []error{device.Sync(), device.SyncData()} {
		if !errors.Is(err, syscall.EINVAL) {
			t.Errorf("got %v, want EINVAL", err)
		}
	}
}
