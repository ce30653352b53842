package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

// noCompiler stands in for go, and builds programs that do nothing.
const noCompiler = `go() {
	while [ "$1" != -o ]; do shift; done
	echo '#!/bin/sh' >"$2" && chmod +x "$2"
}
export -f go
`

func TestTheReleaseArchiveHasTheFilesThatItsDocsLink(t *testing.T) {
	repo, root := must.Get(filepath.Abs("../..")), t.TempDir()
	for _, file := range must.Get(os.ReadDir(repo)) {
		if file.Name() != "dist" {
			must.Do(os.Symlink(filepath.Join(repo, file.Name()), filepath.Join(root, file.Name())))
		}
	}
	release := exec.CommandContext(t.Context(), "bash", "-c", noCompiler+"scripts/release v1 darwin/arm64 && tar -tzf dist/*.tar.gz")
	release.Dir = root
	listing, err := release.CombinedOutput()
	if err != nil || !bytes.Contains(listing, []byte("arm64/README.md")) {
		t.Fatalf("%v: %s", err, listing)
	}
	missing := slices.DeleteFunc([]string{"CHANGELOG.md", "SECURITY.md", "client"}, func(name string) bool { return bytes.Contains(listing, []byte("arm64/"+name)) })
	if len(missing) > 0 {
		t.Errorf("the archive lacks %v", missing)
	}
}
