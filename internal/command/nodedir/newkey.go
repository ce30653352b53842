package nodedir

import (
	"errors"
	"os"
	"path/filepath"

	"keelstone.example/treepollen/internal/machine/safefile"
)

// newKeyFile tells an auditor that has yet to cosign from one with a lost disk. It is in the data folder,
// so that it is never restored with the key.
const newKeyFile = DataDir + "/new-key"

// MarkNewKey notes that the auditor's key in dir has just been made.
func MarkNewKey(dir string) error {
	if err := makeDir(filepath.Join(dir, DataDir)); err != nil {
		return err
	}
	return safefile.Replace(filepath.Join(dir, newKeyFile), nil, 0o644)
}

// HasNewKeyMark reports whether the key has never cosigned.
func (f *Folder) HasNewKeyMark() bool {
	_, err := os.Stat(f.Path(newKeyFile))
	return err == nil
}

// RemoveNewKeyMark notes durably that the key is about to cosign.
func (f *Folder) RemoveNewKeyMark() error {
	if err := os.Remove(f.Path(newKeyFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return safefile.SyncDir(f.Path(DataDir))
}
