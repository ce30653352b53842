package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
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

	if strings.Contains(read(source), edit) {
		t.Error("the source does not match the edition")
	}
	if named := regexp.MustCompile(`earlier source is in (.*)\.`).FindStringSubmatch(said); named == nil || !strings.Contains(read(named[1]), edit) {
		t.Errorf("pull does not name a backup with the edit: %s", said)
	}
	if read(source+".before-1") != earlier {
		t.Error("the earlier backup is overwritten")
	}
}
