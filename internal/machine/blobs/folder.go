package blobs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/safefile"
)

// reserve is left free for the store, since a full disk stops the node.
const reserve = 256 << 20

// Folder keeps each blob in a file. It makes the folder when it first needs it.
type Folder struct {
	veil
	dir string
	// opened spares each read the walk along dir.
	opened atomic.Pointer[os.File]

	// changing orders what opens and closes the favoured files.
	changing sync.Mutex
	mu       sync.RWMutex
	favoured map[string]openFile
}

// An openFile's descriptor may be used while Folder.mu is held.
type openFile struct {
	*os.File
	fd int
}

// NewFolder touches no disk.
func NewFolder(dir string) *Folder { return &Folder{dir: dir} }

// List implements Store. It deletes what a crash has left, so no Put may run meanwhile.
func (f *Folder) List() (map[string]int64, error) {
	entries, err := os.ReadDir(f.dir)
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
func (f *Folder) Put(name string, data []byte) error {
	err := os.Mkdir(f.dir, 0o700)
	if err == nil {
		err = safefile.SyncDir(filepath.Dir(f.dir))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if f.Free() < int64(len(data)) {
		return errors.New("the disk is nearly full")
	}
	f.opened.Store(nil) // The folder may have been replaced.
	kv.Syncs.Add(2)     // the file and the folder
	defer f.release(name)
	return safefile.Replace(f.path(name), data, 0o600)
}

// ReadAt implements Store.
func (f *Folder) ReadAt(name string, p []byte, offset int64) error {
	file, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(p, offset)
	return err
}

// release closes a file that its name no longer leads to.
func (f *Folder) release(name string) {
	f.changing.Lock()
	defer f.changing.Unlock()
	if file, isOpen := f.favoured[name]; isOpen {
		f.mu.Lock()
		delete(f.favoured, name)
		f.mu.Unlock()
		_ = file.Close() // It was only read.
	}
}

// Free implements Store. A disk that does not say is taken to have unknownFree.
func (f *Folder) Free() int64 {
	const unknownFree = 400 << 20
	usage, err := vfs.Default.GetDiskUsage(f.dir)
	if err != nil { // The folder may be yet to come.
		usage, err = vfs.Default.GetDiskUsage(filepath.Dir(f.dir))
	}
	if err != nil {
		return unknownFree
	}
	return int64(usage.AvailBytes) - reserve
}

// Delete implements Store.
func (f *Folder) Delete(name string) error {
	defer f.release(name)
	return unlessMissing(os.Remove(f.path(name)))
}

func (f *Folder) path(name string) string { return f.dir + string(filepath.Separator) + name }

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
