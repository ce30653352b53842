package cli

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestPullOfTheSameEditionRewritesAnEditedSource(t *testing.T) {
	const edit, earlier = "relay-edited", "# an earlier edit\n"
	dir := scratchNetwork(t)
	source := filepath.Join(dir, nodedir.SourceFile)
	read := func(name string) string { return string(must.Get(os.ReadFile(name))) }
	must.Do(os.WriteFile(source+".before-1", []byte(earlier), 0o600))
	must.Do(os.WriteFile(source, []byte(strings.Replace(read(source), "relay-1", edit, 1)), 0o600))
	said := expectRun(t, "", 0, "The folder has", "directory", "pull", "--dir", dir, filepath.Join(dir, "relay-2", nodedir.DirectoryFile))

	var kept, misnamed error
	if strings.Contains(read(source), edit) {
		kept = errors.New("the source does not match the edition")
	}
	if named := regexp.MustCompile(`earlier source is in (.*)\.`).FindStringSubmatch(said); named != nil && read(named[1]) == earlier {
		misnamed = errors.New("pull names a backup that it did not make")
	}
	knownbug.Expect(t, "K412", kept)
	knownbug.Expect(t, "K412", misnamed)
}
