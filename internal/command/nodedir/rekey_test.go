package nodedir

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"keelstone.example/treepollen/internal/shared/directory"
)

func TestANodeWorksWithBothKeysThatItsEntryNames(t *testing.T) {
	first, second := NewKey(), NewKey()
	folder := &Folder{Key: second, OldKey: first}
	for when, c := range map[string]struct {
		entry    directory.Node
		key, old ed25519.PrivateKey
	}{
		"before the change":  {directory.Node{Key: Public(first)}, first, nil},
		"during the overlap": {directory.Node{Key: Public(second), OldKey: Public(first)}, second, first},
		"while it is undone": {directory.Node{Key: Public(first), OldKey: Public(second)}, first, second},
	} {
		if key, old := folder.KeysFor(c.entry); !bytes.Equal(key, c.key) || !bytes.Equal(old, c.old) {
			t.Errorf("%s, the node has other keys", when)
		}
	}
}
