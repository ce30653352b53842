package nodedir

import (
	"os"
	"path/filepath"

	"keelstone.example/treepollen/internal/machine/safefile"
)

// newKeyFile tells an auditor's first start from one after a lost disk. It is in the data folder,
// so that it is never restored with the key.
const newKeyFile = DataDir + "/new-key"

// MarkNewKey notes that the auditor's key in dir has just been made.
func MarkNewKey(dir string) error {
	if err := makeDir(filepath.Join(dir, DataDir)); err != nil {
		return err
	}
	return safefile.Replace(filepath.Join(dir, newKeyFile), nil, 0o644)
}

// TakeNewKeyMark reports whether the key has never run. It does so only once.
func (f *Folder) TakeNewKeyMark() bool {
	return os.Remove(f.Path(newKeyFile)) == nil && safefile.SyncDir(f.Path(DataDir)) == nil
}
