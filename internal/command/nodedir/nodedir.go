// Package nodedir reads and writes the folder that a node runs from:
//
//	node.toml   the operator's settings
//	node.key    the node's private key
//	old.key     the key that it had before, if it has changed keys
//	directory   the signed directory that it starts from
//	data/       all that the node itself writes
//
// A node never writes outside data/, so losing that folder costs it neither
// its identity nor its way back into the network.
package nodedir

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The names inside a node's folder.
const (
	ConfigFile    = "node.toml"
	KeyFile       = "node.key"
	OldKeyFile    = "old.key"
	DirectoryFile = "directory"
	DataDir       = "data"
	StoreDir      = DataDir + "/store"
)

// Folder is a node's folder, with its settings and key read and checked.
type Folder struct {
	Dir    string
	Config Config
	Key    ed25519.PrivateKey
	OldKey ed25519.PrivateKey // nil if there is none
}

// Load reads the settings and the key.
func Load(dir string) (*Folder, error) {
	config, err := LoadConfig(dir)
	if err != nil {
		return nil, err
	}
	key, err := ReadKey(filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, err
	}
	old, err := ReadKey(filepath.Join(dir, OldKeyFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &Folder{Dir: dir, Config: config, Key: key, OldKey: old}, nil
}

// Write makes the folder of a node with a new key, and never overwrites one. The directory is nil
// for a node that has yet to join.
func Write(dir string, config Config, key ed25519.PrivateKey, d *directory.Directory) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := refuseExisting(dir, KeyFile, ConfigFile, DirectoryFile); err != nil {
		return err
	}
	if err := makeDir(dir); err != nil {
		return err
	}
	if err := WriteKey(filepath.Join(dir, KeyFile), key); err != nil {
		return err
	}
	if d != nil {
		if err := safefile.Create(filepath.Join(dir, DirectoryFile), d.Bytes(), 0o644); err != nil {
			return err
		}
		if node, _ := d.Node(config.Name); node.Role == directory.Auditor {
			if err := MarkNewKey(dir); err != nil {
				return err
			}
		}
	}
	return safefile.Create(filepath.Join(dir, ConfigFile), config.text(), 0o644)
}

// Complete gives a folder the key and the settings, or the one of them that it has lost.
func Complete(dir string, config Config, key ed25519.PrivateKey) error {
	hasKey, hasConfig := refuseExisting(dir, KeyFile) != nil, refuseExisting(dir, ConfigFile) != nil
	if err := config.validate(); err != nil {
		return err
	}
	switch {
	case hasKey && hasConfig:
		return refuseExisting(dir, KeyFile)
	case hasConfig:
		kept, err := LoadConfig(dir)
		if err != nil {
			return err
		}
		if kept.Name != config.Name || !kept.Keeper.Equal(config.Keeper) {
			return fmt.Errorf("%s is for %s under the keeper %s", filepath.Join(dir, ConfigFile), kept.Name, directory.FormatKey(kept.Keeper))
		}
		return WriteKey(filepath.Join(dir, KeyFile), key)
	case !hasKey:
		if err := makeDir(dir); err != nil {
			return err
		}
		if err := WriteKey(filepath.Join(dir, KeyFile), key); err != nil {
			return err
		}
	}
	return safefile.Create(filepath.Join(dir, ConfigFile), config.text(), 0o644)
}

func refuseExisting(dir string, names ...string) error {
	for _, name := range names {
		path := filepath.Join(dir, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w, and will not be overwritten", path, fs.ErrExist)
		}
	}
	return nil
}

func makeDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return safefile.SyncDir(filepath.Dir(filepath.Clean(dir)))
}

// Path resolves a name relative to the folder.
func (f *Folder) Path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(f.Dir, name)
}

// Claim locks the folder against other processes, until the result is closed
// or this process ends, and makes its data folder.
func (f *Folder) Claim() (io.Closer, error) {
	held, err := lock(f.Dir, "another process is already running this node")
	if err != nil {
		return nil, err
	}
	if err := makeDir(f.Path(DataDir)); err != nil {
		held.Close()
		return nil, err
	}
	return held, nil
}

// lock locks the folder itself: a lock file could be deleted while it is held.
func lock(path, whenBusy string) (io.Closer, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		dir.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = errors.New(whenBusy)
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return dir, nil
}

// ReadFile reads a settings, key or directory file. It refuses one that is
// larger than any of those can be.
func ReadFile(path string) ([]byte, error) { return readUpTo(path, directory.MaxSize) }

func readUpTo(path string, limit int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(limit)+1))
	if len(data) > limit {
		return nil, fmt.Errorf("%s: larger than the limit of %d bytes", path, limit)
	}
	return data, err
}
