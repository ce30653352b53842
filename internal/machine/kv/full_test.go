package kv_test

import (
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestUnsyncedWritesToAFullDiskEndTheProcess(t *testing.T) {
	status, output := failWrites(t, syscall.ENOSPC)
	if panicked := strings.Contains(output, "writing:"); panicked || status != 1 || !strings.Contains(output, "the disk failed; stopping") {
		t.Errorf("the process ended with status %d:\n%s", status, output)
	}
}

func TestUnsyncedWritesToABrokenDiskEndTheProcess(t *testing.T) {
	if status, output := failWrites(t, syscall.EIO); status != 1 || !strings.Contains(output, "the disk failed; stopping") {
		t.Errorf("the process ended with status %d:\n%s", status, output)
	}
}

// failWrites runs the test again in a process that survives a panic, as a request's handler does.
func failWrites(t *testing.T, cause syscall.Errno) (status int, output string) {
	if dir := os.Getenv(childVariable); dir != "" {
		writeAndRecover(dir, cause)
		t.Skip("the process is still running")
	}
	return runChild(t, t.TempDir())
}

func writeAndRecover(dir string, cause syscall.Errno) {
	defer func() { _ = recover() }()
	failing := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return cause
		}
		return nil
	})}
	disk := must.Get(kv.OpenDisk(dir, slog.Default(), kv.WithFS(errorfs.Wrap(vfs.Default, failing))))
	failing.On()
	for range 100_000 {
		var b kv.Batch
		b.Set([]byte("x"), make([]byte, 4000))
		disk.Write(&b)
	}
}
