package kv_test

import (
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

// openWithSyncs opens a store in memory, each of whose later syncs of a log is the given function.
func openWithSyncs(sync func() error) *kv.Disk {
	faulty := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			return sync()
		}
		return nil
	})}
	defer faulty.On()
	return must.Get(kv.OpenDisk("store", slog.Default(), kv.WithFS(errorfs.Wrap(vfs.NewMem(), faulty))))
}

func TestAHungSyncEndsTheProcessAndSlowOnesDoNot(t *testing.T) {
	if delay := os.Getenv(childVariable); delay != "" {
		bubble.Test(t, func(t *testing.T) {
			disk := openWithSyncs(func() error {
				time.Sleep(must.Get(time.ParseDuration(delay)))
				return nil
			})
			for range 20 {
				disk.WriteSync(setting("key", "value"))
			}
			shut(t, disk)
		})
		return
	}
	if status, output := runChild(t, "1m"); status != 1 || !strings.Contains(output, "the disk hangs") {
		t.Errorf("with syncs of a minute the process ended with status %d:\n%s", status, output)
	}
	if status, output := runChild(t, "40s"); status != 0 {
		t.Errorf("with syncs of 40 s the process ended with status %d:\n%s", status, output)
	}
}

// With unsynced writes, the first sync is that of a full log, which Pebble closes with its lock released.
func TestASyncThatFailsAsTheLogChangesEndsTheProcessInOrder(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		disk := openWithSyncs(func() error { return syscall.EIO })
		for range 1000 {
			disk.Write(setting("key", string(make([]byte, 16<<10))))
		}
		return
	}
	if status, output := runChild(t, "store"); status != 1 || !strings.Contains(output, "the disk failed; stopping") || strings.Contains(output, "fatal error") {
		t.Errorf("the process ended with status %d:\n%.500s", status, output)
	}
}
