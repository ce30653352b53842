package blobs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/safefile"
)

const (
	// A veil lasts readTime for each read, and once more for the work between them. A solid-state disk takes a tenth of that.
	readTime = time.Millisecond
	// reserve is left free for the store, since a full disk stops the node.
	reserve = 256 << 20
)

// Folder keeps each blob in a file. It makes the folder when it first needs it.
type Folder string

// List implements Store. It deletes what a crash has left, so no Put may run meanwhile.
func (f Folder) List() (map[string]int64, error) {
	entries, err := os.ReadDir(string(f))
	all := make(map[string]int64, len(entries))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			err = errors.Join(err, f.Delete(entry.Name()))
		} else if info, err := entry.Info(); err == nil {
			all[entry.Name()] = info.Size()
		}
	}
	return all, unlessMissing(err)
}

// Put implements Store.
func (f Folder) Put(name string, data []byte) error {
	err := os.Mkdir(string(f), 0o700)
	if err == nil {
		err = safefile.SyncDir(filepath.Dir(string(f)))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if usage, err := vfs.Default.GetDiskUsage(string(f)); err == nil && usage.AvailBytes < reserve {
		return errors.New("the disk is nearly full")
	}
	kv.Syncs.Add(2) // the file and the folder
	return safefile.Replace(f.path(name), data, 0o600)
}

// Delete implements Store.
func (f Folder) Delete(name string) error { return unlessMissing(os.Remove(f.path(name))) }

func (f Folder) path(name string) string { return string(f) + string(filepath.Separator) + name }

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func veilTime(reads int) time.Duration { return time.Duration(reads+1) * readTime }

func sleepingVeil(reads int) (lift func()) {
	end := time.Now().Add(veilTime(reads))
	return func() { time.Sleep(time.Until(end)) }
}
