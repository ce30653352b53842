package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

// A release is a commit whose stores and folders must keep working.
type release struct {
	commit string

	building sync.Mutex
	source   string // a temporary folder, once it is built
}

var (
	firstRelease  = &release{commit: "b7e22d2"}
	secondRelease = &release{commit: "d59e502"}
	lastRelease   = &release{commit: "a584703"}
	// pagedRelease is the last that placed pages at a few relays.
	pagedRelease = &release{commit: "f30f5db8"}
	releases     = []*release{firstRelease, secondRelease, lastRelease, pagedRelease}
)

func withReleases(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1 to build the releases and run this")
	}
	t.Parallel()
}

func fromEachRelease(t *testing.T, test func(*testing.T, *release)) {
	withReleases(t)
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			test(t, r)
		})
	}
}

// program builds the release's treepollen, once for all tests.
func (r *release) program(t *testing.T) string {
	r.building.Lock()
	defer r.building.Unlock()
	if r.source == "" {
		archive, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", r.commit).Output()
		if err != nil {
			t.Skipf("this copy of the project lacks the history with commit %s: %v", r.commit, err)
		}
		r.source = must.Get(os.MkdirTemp("", "treepollen-"+r.commit))
		runIn(t, r.source, archive, "tar", "-x")
		runIn(t, r.source, nil, "go", "build", "./cmd/treepollen")
	}
	return filepath.Join(r.source, "treepollen")
}

func removeReleases() {
	for _, r := range releases {
		must.Do(os.RemoveAll(r.source))
	}
}

func runIn(t *testing.T, dir string, input []byte, args ...string) []byte {
	command := exec.CommandContext(t.Context(), args[0], args[1:]...)
	command.Dir, command.Stdin, command.Stderr = dir, bytes.NewReader(input), t.Output()
	return must.Get(command.Output())
}
