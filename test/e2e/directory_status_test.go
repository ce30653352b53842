package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

// keeper runs a directory command, and fails the test unless it succeeds or fails as wanted and prints all patterns.
func (w *world) keeper(succeeds bool, command string, patterns ...string) string {
	w.t.Helper()
	output, err := w.command(nil, append([]string{"directory", "--dir", "network"}, strings.Fields(command)...)...)
	if (err == nil) != succeeds {
		w.t.Fatalf("%s: %v\n%s", command, err, output)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(output) {
			w.t.Fatalf("%s does not print %q:\n%s", command, pattern, output)
		}
	}
	return output
}

func (w *world) editSource(old, replacement string) {
	w.t.Helper()
	path := filepath.Join(w.dir, "network", nodedir.SourceFile)
	source := string(must.Get(os.ReadFile(path)))
	if !strings.Contains(source, old) {
		w.t.Fatalf("no %q in\n%s", old, source)
	}
	must.Do(os.WriteFile(path, []byte(strings.Replace(source, old, replacement, 1)), 0o600))
}

func TestTheKeeperWaitsUntilALeaverIsDoneAndMayThenRemoveIt(t *testing.T) {
	w := newWorld(t, 5, 1)
	leaver, hidden := w.Relays[4], w.Relays[3]
	victim := w.fork(leaver.Name, leaver)
	w.keeper(true, "status --wait 2m", `relay-5 +relay +1 +\S+ +ready`, "All 6 nodes are ready under edition 1")

	w.editSource("name = 'relay-5'\n", "name = 'relay-5'\nleaving = true\n")
	w.editSource(fmt.Sprintf("url = '%s'\n", hidden.URL), "")
	w.keeper(true, "sign")
	w.keeper(false, "status", `relay-1 +relay +1 +\S+ +NOT READY: it lacks this edition`, "relay-5 .*LEAVING", "6 of 6 nodes")
	w.keeper(true, "push "+w.Relays[0].URL)
	w.keeper(false, "status --wait 1h", "relay-4 .*no url")
	w.keeper(false, "status --url relay-4="+leaver.URL, "relay-4 .*relay-5 answers at")
	w.keeper(false, "status --url relay-9="+leaver.URL, "name of a listed node")
	status := "status --url relay-4=" + hidden.URL
	w.keeper(true, status+" --wait 2m", "relay-5 .*done leaving", "can be deleted")

	kill(leaver)
	wipe(leaver)
	var members []struct {
		Name  string
		Ready bool
	}
	must.Do(json.NewDecoder(strings.NewReader(w.keeper(false, status+" --json --wait 1s"))).Decode(&members))
	if len(members) != 6 || members[5].Name != leaver.Name || members[5].Ready {
		t.Errorf("with %s dead, the nodes are %+v", leaver.Name, members)
	}
	w.traffic(w.Relays[:4]...)
	w.awaitProof(victim)
}
