package blobs_test

import (
	"os"
	"path/filepath"
	"slices"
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
		if err := folder.Peek("name", []byte{0}, 0); err != nil {
			t.Fatal(err)
		}
		must.Do(os.RemoveAll(dir))
	}
}

func TestAFavouredBlobIsReplacedAndDeletedLikeAnyOther(t *testing.T) {
	dir := t.TempDir()
	folder, got := blobs.NewFolder(dir), make([]byte, 2)
	for version := range byte(3) {
		must.Do(folder.Put("name", []byte{9, 9, version}))
		for range 2 {
			if err := folder.Peek("name", got, 1); err != nil || got[1] != version {
				t.Fatalf("version %d reads as %v: %v", version, got, err)
			}
			if folder.Peek("name", got, 2) == nil {
				t.Fatal("a read past the end succeeds")
			}
			folder.Favour(slices.Values([]string{"unknown", "name"}))
		}
	}
	must.Do(os.Remove(filepath.Join(dir, "name")))
	if folder.ReadAt("name", got, 0) == nil {
		t.Error("ReadAt does not notice that the file is gone")
	}
	must.Do(folder.Delete("name"))
	if folder.Peek("name", got, 0) == nil {
		t.Error("a deleted blob can be read")
	}
}
