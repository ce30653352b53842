package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// backUp copies a node's data while it is stopped. The result puts the copy back.
func (w *world) backUp(node *localnet.Node) (restore func()) {
	w.t.Helper()
	if err := node.Stop(); err != nil {
		w.t.Fatalf("%s after SIGTERM: %v", node.Name, err)
	}
	defer w.restart(node)
	return w.copyData(node)
}

// snapshot is like backUp, but the node's process goes on afterwards.
func (w *world) snapshot(node *localnet.Node) (restore func()) {
	node.Pause()
	defer node.Resume()
	time.Sleep(timing.Poll) // System calls that were under way end first.
	return w.copyData(node)
}

func (w *world) copyData(node *localnet.Node) (restore func()) {
	data, backup := filepath.Join(node.Dir, nodedir.DataDir), w.t.TempDir()
	must.Do(os.CopyFS(backup, os.DirFS(data)))
	return func() {
		wipe(node)
		must.Do(os.CopyFS(data, os.DirFS(backup)))
	}
}

// configure replaces the line of one setting in a node's node.toml.
func configure(node *localnet.Node, setting, value string) {
	path := filepath.Join(node.Dir, nodedir.ConfigFile)
	edited := fmt.Sprintf("%s = %s\n", setting, value)
	for line := range strings.Lines(string(must.Get(os.ReadFile(path)))) {
		if !strings.HasPrefix(line, setting+" =") {
			edited += line
		}
	}
	must.Do(os.WriteFile(path, []byte(edited), 0o600))
}

// forkAtEachRelay leaves every relay with a pending head that no other has.
func (w *world) forkAtEachRelay() (victims []simlog.Head) {
	for _, relay := range w.Relays {
		victims = append(victims, w.fork(relay.Name, relay))
	}
	return victims
}

func (w *world) awaitProofs(victims []simlog.Head) {
	w.t.Helper()
	for _, victim := range victims {
		w.awaitProof(victim)
	}
}

// With a head at every relay, the two distances put the loss in every place relative to a head's owner.
func TestHeadsSurviveTheLossOfAnyTwoRelays(t *testing.T) {
	for distance := range 2 {
		t.Run(fmt.Sprint(distance, " between them"), func(t *testing.T) {
			w := newWorld(t, 5, 1)
			victims, others := w.forkAtEachRelay(), w.ring(w.Relays[0])
			kill(w.Relays[0], others[distance])
			w.traffic(append(others[:distance], others[distance+1:]...)...)
			w.awaitProofs(victims)
		})
	}
}

func TestPendingHeadsOutliveAnUpgradeAndOldBackups(t *testing.T) {
	w := newWorld(t, 4, 1)
	restores := []func(){w.backUp(w.Relays[0]), w.backUp(w.Relays[1])}
	victims := w.forkAtEachRelay()
	for _, node := range w.Nodes() {
		if err := node.Stop(); err != nil {
			t.Errorf("%s after SIGTERM: %v", node.Name, err)
		}
	}
	for _, restore := range restores {
		restore()
	}
	w.restart(w.Nodes()...)
	w.traffic(w.Relays...)
	w.awaitProofs(victims)
}

func TestAHeadThatHasBeenOfferedSurvivesTwoLostRelaysWhileAuditorsAreAway(t *testing.T) {
	w := newWorld(t, 5, 1)
	w.log.Grow(1) // Relays that have heard no ready auditor would pass for a new network.
	w.awaitMirrors()
	kill(w.Auditors...)
	w.traffic(w.Relays...)
	victim, others := w.fork("victim", w.Relays[0]), w.ring(w.Relays[0])
	time.Sleep(quiet) // It has many crowds, and gets no receipt.
	kill(w.Relays[0], others[0])
	wipe(w.Auditors[0])
	// The first two relays keep a sole auditor's copies. With both gone it must not say ready, and still proves forks.
	if w.Relays[0].Name == w.Directory.Relays()[0].Name {
		must.Do(w.Auditors[0].Start())
		w.awaitProof(victim)
		if got := w.get(w.Auditors[0].URL + "/readyz"); got.status == http.StatusOK {
			t.Error("the auditor is ready without its copies")
		}
		return
	}
	w.restart(w.Auditors...)
	w.awaitProof(victim)
}

// The steps are those of docs/directory.md.
func TestPendingHeadsOutliveANewKeeperKey(t *testing.T) {
	w := newWorld(t, 3, 1)
	victims := w.forkAtEachRelay()
	output, err := w.command(nil, "directory", "init", "--dir", "keeper", "--logs", "logs.toml")
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	key := directory.FormatKey(nodedir.Public(must.Get(nodedir.Keeper{Dir: filepath.Join(w.dir, "keeper")}.Key())))
	// A signed edition spells out its salt, and its signature is a comment.
	last := string(must.Get(os.ReadFile(filepath.Join(w.dir, "network", nodedir.DirectoryFile))))
	source := strings.Replace(last, "serial = 1\n", "serial = 2\n", 1)
	must.Do(os.WriteFile(filepath.Join(w.dir, "keeper", nodedir.SourceFile), []byte(source), 0o600))
	if output, err := w.command(nil, "directory", "sign", "--dir", "keeper"); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	signed := must.Get(os.ReadFile(filepath.Join(w.dir, "keeper", nodedir.DirectoryFile)))
	for _, node := range w.Nodes() {
		must.Do(node.Stop())
		configure(node, "keeper", fmt.Sprintf("%q", key))
		must.Do(os.WriteFile(filepath.Join(node.Dir, nodedir.DirectoryFile), signed, 0o600))
		w.restart(node)
		var status api.Status
		if must.Do(node.Get(t.Context(), "/v1/status", &status)); status.Directory != 2 {
			t.Errorf("%s uses directory %d", node.Name, status.Directory)
		}
	}
	w.traffic(w.Relays...)
	w.awaitProofs(victims)
}

func TestAnAuditorThatLostItsDiskRaisesTheAlertAgain(t *testing.T) {
	w := newWorld(t, 3, 1)
	auditor := w.Auditors[0]
	w.traffic(w.Relays...)
	victim := w.fork("victim", w.Relays[0])
	w.awaitProof(victim)
	configure(auditor, "alert_command", `["tee", "alert.json"]`)
	delivered := filepath.Join(auditor.Dir, "alert.json")
	awaitAlert := func() (id string) {
		w.await("an alert is delivered", func() bool {
			var a struct{ ID, Kind string }
			content, _ := os.ReadFile(delivered) // It is missing at first.
			ok := json.Unmarshal(content, &a) == nil && a.Kind == "fork"
			id = a.ID
			return ok
		})
		return id
	}
	// The first sink hears of a fork from before it was set.
	auditor.Kill()
	w.restart(auditor)
	first := awaitAlert()

	auditor.Kill()
	wipe(auditor)
	must.Do(os.Remove(delivered))
	w.restart(auditor)
	if awaitAlert() == first {
		t.Errorf("both alerts have the id %s", first)
	}
}
