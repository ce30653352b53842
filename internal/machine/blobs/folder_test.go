package blobs_test

import (
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAFolderThatWasDeletedWorksAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "blobs")
	folder := blobs.NewFolder(dir)
	for range 2 {
		must.Do(folder.Put("name", []byte{1}))
		if err := folder.ReadAt("name", []byte{0}, 0); err != nil {
			t.Fatal(err)
		}
		must.Do(os.RemoveAll(dir))
	}
}
