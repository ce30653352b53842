package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

// exitConflict is the status of a client that has evidence against one of its own heads.
const exitConflict = 3

// pollinate runs the cron client once, and returns the checkpoints that it still holds.
// It must end with the status that is wanted.
func (w *world) pollinate(want int, args ...string) (held []string) {
	w.t.Helper()
	keeper := nodedir.Public(must.Get(nodedir.Keeper{Dir: filepath.Join(w.dir, "network")}.Key()))
	flags := []string{"pollinate", "--state", "state.json", "--directory", "network/directory", "--wait", "0", "--keeper", directory.FormatKey(keeper)}
	output, err := w.command(nil, append(flags, args...)...)
	status := 0
	if exit, ran := errors.AsType[*exec.ExitError](err); ran {
		status = exit.ExitCode()
	} else if err != nil {
		w.t.Fatal(err)
	}
	if status != want || strings.Contains(output, "your head conflicts") != (status == exitConflict) {
		w.t.Fatalf("pollinate ended with %d, want %d\n%s", status, want, output)
	}
	var state struct{ Heads []struct{ Checkpoint string } }
	must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(w.dir, "state.json"))), &state))
	for _, h := range state.Heads {
		held = append(held, h.Checkpoint)
	}
	return held
}

func TestPollinateKeepsHeadsUntilAQuorumHasCosigned(t *testing.T) {
	w := newWorld(t, 3, 3)
	victim := w.log.Fork("victim", w.log.Size()-5).Sign(w.log.Size())
	must.Do(os.WriteFile(filepath.Join(w.dir, "victim"), victim.Note, 0o600))

	// One auditor is no quorum, so the pollen stays behind the log.
	absent := w.Auditors[1:]
	for _, auditor := range absent {
		auditor.Kill()
	}
	fetched := w.log.Grow(10)
	w.pollinate(exitConflict, "victim")
	w.await("the fetched head is public", func() bool { return w.lists(w.Relays[0], fetched) })
	if held := w.pollinate(exitConflict, "--no-fetch"); len(held) != 2 || !slices.Contains(held, string(fetched.Note)) {
		t.Fatalf("without a quorum the client holds %q", held)
	}

	w.restart(absent...)
	w.log.Grow(10)
	w.awaitMirrors()
	if held := w.pollinate(exitConflict, "--no-fetch"); !slices.Equal(held, []string{string(victim.Note)}) {
		t.Errorf("the client holds %q, want the forked head alone", held)
	}
	w.traffic(w.Relays...)
	w.awaitProof(victim)
}
