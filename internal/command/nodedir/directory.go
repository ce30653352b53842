package nodedir

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Directory returns the newer of the operator's directory file and the one
// that the node last saved. One bad copy beside a good one is only logged.
func (f *Folder) Directory(log *slog.Logger) (*directory.Directory, error) {
	given, givenErr := ReadDirectory(f.Path(DirectoryFile), f.Config.Keeper)
	saved, savedErr := ReadDirectory(f.savedDirectory(), f.Config.Keeper)
	switch {
	case givenErr != nil && savedErr != nil:
		if errors.Is(givenErr, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is missing: copy the signed directory from the network's keeper there", f.Path(DirectoryFile))
		}
		return nil, givenErr
	case givenErr != nil:
		log.Warn("ignoring the directory file", "err", givenErr)
		return saved, nil
	case savedErr != nil:
		if former := f.formerKeepersDirectory(); former != nil && given.Serial() <= former.Serial() {
			// Pledges, feeds and parcels name the edition that they were made under, and would wait for it.
			return nil, fmt.Errorf("%s: the new keeper's directory is number %d, but this node has used number %d: "+
				"the keeper must set serial = %d in %s and sign again", f.Path(DirectoryFile), given.Serial(), former.Serial(), former.Serial()+1, SourceFile)
		}
		if !errors.Is(savedErr, fs.ErrNotExist) {
			log.Warn("ignoring the saved directory", "err", savedErr)
		}
		return given, nil
	case given.Serial() > saved.Serial():
		// The pinned key may have handed over since, and then counts no more than it does while the node runs.
		if !given.IsKeptAfter(saved) {
			log.Warn("ignoring the directory file: a former keeper signed it")
			return saved, nil
		}
		if err := directory.CheckDescent(saved, given); err != nil {
			log.Warn("ignoring the directory file", "err", err)
			return saved, nil
		}
		return given, nil
	default:
		return saved, nil
	}
}

// RemoveDrafts deletes what a killed node left of its saves. The folder must be claimed.
func (f *Folder) RemoveDrafts() {
	safefile.RemoveDrafts(f.savedDirectory())
	safefile.RemoveDrafts(f.savedKeeper())
}

// SaveDirectory keeps a signed directory for the next start.
func (f *Folder) SaveDirectory(signed []byte) error {
	return safefile.Replace(f.savedDirectory(), signed, 0o644)
}

// SaveKeeper notes the key that the saved directory verifies under.
func (f *Folder) SaveKeeper() error {
	return safefile.Replace(f.savedKeeper(), []byte(directory.FormatKey(f.Config.Keeper)), 0o644)
}

// formerKeepersDirectory is the saved directory, if it is sound under the key that was pinned then.
func (f *Folder) formerKeepersDirectory() *directory.Directory {
	text, _ := ReadFile(f.savedKeeper())
	key, _ := directory.ParseKey(string(text)) // With none, nothing verifies.
	former, _ := ReadDirectory(f.savedDirectory(), key)
	return former
}

func (f *Folder) savedKeeper() string { return filepath.Join(f.Dir, DataDir, "keeper") }

func (f *Folder) savedDirectory() string { return filepath.Join(f.Dir, DataDir, DirectoryFile) }

// Self finds this node's entry in d.
func (f *Folder) Self(d *directory.Directory) (directory.Node, error) {
	node, ok := d.Node(f.Config.Name)
	if !ok {
		return node, fmt.Errorf("%s: %s is not in directory %d: ask the keeper for one that lists it", f.Dir, f.Config.Name, d.Serial())
	}
	if key, _ := f.KeysFor(node); !node.Key.Equal(key.Public()) {
		return node, fmt.Errorf("%s: directory %d lists another key for %s", f.Path(KeyFile), d.Serial(), f.Config.Name)
	}
	return node, nil
}

// ReadDirectory opens a signed directory file.
func ReadDirectory(path string, keeper ed25519.PublicKey) (*directory.Directory, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return directory.OpenNamed(path, data, keeper)
}
