package daemon

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
)

// Neither chown nor an access list changes what a look at the file compares.
func TestAFileIsTakenOnceItCanBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		folder := &nodedir.Folder{Dir: t.TempDir()}
		path := filepath.Join(folder.Dir, "tls.key")
		must.Do(os.WriteFile(path, nil, 0o600))
		var readable atomic.Bool
		var taken, refused atomic.Int32
		go watchFiles(t.Context(), func() error {
			if !readable.Load() {
				return folder.Blame("tls_key", &os.PathError{Op: "open", Path: path, Err: syscall.EACCES})
			}
			taken.Add(1)
			return nil
		}, func(error) { refused.Add(1) }, path)
		time.Sleep(time.Minute)
		readable.Store(true)
		if time.Sleep(time.Minute); taken.Load() != 1 || refused.Load() != 1 {
			t.Errorf("taken %d times, and refused %d times", taken.Load(), refused.Load())
		}
	})
}
