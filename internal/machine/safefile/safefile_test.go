package safefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyReplaceOverwrites(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	expect := func(content string, mode fs.FileMode) {
		t.Helper()
		data, _ := os.ReadFile(path)
		entries, _ := os.ReadDir(dir)
		if info, err := os.Stat(path); err != nil || string(data) != content || info.Mode() != mode || len(entries) != 1 {
			t.Fatalf("got %q (%v) among %v, want %q alone with mode %v", data, err, entries, content, mode)
		}
	}
	if err := Create(path, []byte("one"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Create(path, []byte("two"), 0o644); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("a second Create gave %v", err)
	}
	expect("one", 0o600)
	if err := Replace(path, []byte("three"), 0o644); err != nil {
		t.Fatal(err)
	}
	expect("three", 0o644)
}
