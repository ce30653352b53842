package nodedir

import (
	"crypto/ed25519"
	"log/slog"

	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Rekey makes a new key beside the one in use, and returns the entry that lists both.
// Until the directory has that entry, it makes no further key, and returns the same.
func (f *Folder) Rekey(log *slog.Logger) (directory.Node, error) {
	d, err := f.Directory(log)
	if err != nil {
		return directory.Node{}, err
	}
	self, err := f.Self(d)
	if err != nil {
		return self, err
	}
	if self.Key.Equal(f.Key.Public()) {
		if err := f.AddKey(NewKey(), self.Role); err != nil {
			return self, err
		}
	}
	self.Key, self.OldKey = Public(f.Key), self.Key
	return self, nil
}

// AddKey makes the folder's key its old one. The key in use is on the disk at every moment.
func (f *Folder) AddKey(key ed25519.PrivateKey, role directory.Role) error {
	if err := safefile.Replace(f.Path(OldKeyFile), encodeKey(f.Key), 0o600); err != nil {
		return err
	}
	if err := safefile.Replace(f.Path(KeyFile), encodeKey(key), 0o600); err != nil {
		return err
	}
	if f.Key, f.OldKey = key, f.Key; role == directory.Auditor {
		return MarkNewKey(f.Dir)
	}
	return nil
}

// KeysFor gives the key that the node's entry names, and the one that it has replaced, if any.
func (f *Folder) KeysFor(self directory.Node) (key, old ed25519.PrivateKey) {
	if f.OldKey != nil && self.Key.Equal(f.OldKey.Public()) {
		if self.OldKey.Equal(f.Key.Public()) { // The keeper has undone the change, with an overlap.
			return f.OldKey, f.Key
		}
		return f.OldKey, nil
	}
	return f.Key, f.OldKey
}
