package kv_test

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/rig/faultfs"
)

func TestUnsyncedWritesToAFullDiskEndTheProcess(t *testing.T) {
	const dirVariable = "TREEPOLLEN_TEST_FULL_DISK"
	if dir := os.Getenv(dirVariable); dir != "" {
		fillAndRecover(dir)
		return
	}
	child := exec.CommandContext(t.Context(), must.Get(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), dirVariable+"="+t.TempDir())
	output, _ := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "the disk failed; stopping") {
		t.Errorf("the process ended with %v:\n%s", child.ProcessState, output)
	}
}

// fillAndRecover survives a panic, as a request's handler does.
func fillAndRecover(dir string) {
	defer func() { _ = recover() }()
	fs := faultfs.New(vfs.Default)
	disk := must.Get(kv.OpenDisk(dir, slog.Default(), kv.WithFS(fs)))
	fs.SetFull(true)
	for range 100_000 {
		var b kv.Batch
		b.Set([]byte("x"), make([]byte, 4000))
		disk.Write(&b)
	}
}
