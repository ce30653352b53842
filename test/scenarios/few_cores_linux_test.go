package scenarios_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/report"
)

// The scenario must also keep its limits on just the cores that a queue would give it.
func TestFloodReplayOnItsShareOfCores(t *testing.T) {
	requireLong(t)
	const name = "two-cores/flood-replay"
	var allowed unix.CPUSet
	must.Do(unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < min(coresFor(name), allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	out := recordDir(t)
	cmd := rig(t, name, out)
	cmd.Path, cmd.Args = must.Get(exec.LookPath("taskset")), append([]string{"taskset", "-c", strings.Join(cores, ",")}, cmd.Args...)
	err := runAndLogCost(t, cmd)
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != 1) {
		t.Fatal(err)
	}
	r, err := report.Judge(out)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Check.OK() || r.HandIns.Acknowledged == 0 {
		t.Fatal(r.Text(true))
	}
	for _, missed := range r.Missed {
		if strings.HasPrefix(missed, "the exposure of ") {
			knownbug.Allow(t, "K48", errors.New(missed))
		} else {
			t.Error(missed)
		}
	}
}
