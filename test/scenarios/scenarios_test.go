// Package scenarios_test runs the files in scenarios/ against real processes.
package scenarios_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"keelstone.example/treepollen/internal/rig/report"
)

// The fixed sets are run when TREEPOLLEN_LONG=1. The longest runs come first.
var (
	twoCoreSet = []string{
		"two-cores/log-quota", "two-cores/lost-homes", "two-cores/old-heads", "two-cores/dense-faults", "two-cores/hung-disks",
		"two-cores/folding-faults", "two-cores/one-auditor", "two-cores/tags-known-hour", "two-cores/flood-witness",
		"two-cores/large-editions", "two-cores/zones-in-turn", "two-cores/almanac",
		"two-cores/lost-auditors", "two-cores/three-relays", "two-cores/replay-faults", "two-cores/rolling-wipes",
		"two-cores/slow-links", "two-cores/log-dark", "two-cores/no-crowd-faults",
		"two-cores/changes-and-tags", "two-cores/random-faults", "no-crowd", "two-cores/log-no-url", "two-cores/log-idle",
		"two-cores/flood-large-tags", "two-cores/power-cuts", "two-cores/log-apis", "two-cores/let-go", "two-cores/partition",
		"two-cores/honest-logs", "two-cores/at-the-ack", "two-cores/at-the-ack-young", "two-cores/fork-shapes", "two-cores/at-the-door",
		"two-cores/credit-liars", "two-cores/malicious", "two-cores/tripwire",
	}
	sixtyRelaySet = []string{"honest-logs", "auditor-alone", "partition", "random-faults", "malicious-liars", "young-forks"}
)

var bin string

func TestMain(m *testing.M) {
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) int {
	var err error
	if bin, err = os.MkdirTemp("", "scenarios-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(bin)
	if output, err := exec.Command("go", "build", "-o", bin, "../../cmd/...").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "building: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

func requireLong(t *testing.T) {
	t.Helper()
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1 to run this")
	}
}

func pathOf(name string) string { return "../../scenarios/" + name + ".toml" }

// recordDir returns a folder for a run's record and logs, which stays if the test fails.
func recordDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "scenario-record-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record is kept in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// rig returns the command that runs a scenario with the product's own binary.
func rig(t *testing.T, name, out string, flags ...string) *exec.Cmd {
	t.Helper()
	args := []string{"run", pathOf(name), "--brief", "--product", filepath.Join(bin, "treepollen"), "--out", out}
	cmd := exec.CommandContext(t.Context(), filepath.Join(bin, "pollenrig"), append(args, flags...)...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	return cmd
}

// passed judges a run afresh from its folder.
func passed(t *testing.T, out string) *report.Report {
	t.Helper()
	r, err := report.Judge(out)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Passed || r.HandIns.Acknowledged == 0 {
		t.Fatal(r.Text(true))
	}
	return r
}

func mustPass(t *testing.T, name string) *report.Report {
	t.Helper()
	out := recordDir(t)
	if err := runAndLogCost(t, rig(t, name, out)); err != nil {
		t.Fatal(err)
	}
	return passed(t, out)
}

// mustFail is for a run that can be carried out, and breaks a promise.
func mustFail(t *testing.T, name string, flags ...string) *report.Report {
	t.Helper()
	out := recordDir(t)
	err := runAndLogCost(t, rig(t, name, out, flags...))
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 {
		t.Fatalf("the rig ended with %v, want exit status 1", err)
	}
	r, err := report.Judge(out)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestSmall(t *testing.T) {
	r := mustPass(t, "small")
	for _, f := range r.Check.Forks {
		if f.Holding != 2 {
			t.Errorf("%v: want it held at both auditors", f)
		}
	}
	if relay := r.Nodes[4]; relay.Starts != 2 || relay.Memory == 0 || relay.Disk == 0 {
		t.Errorf("%+v: want it measured, and started again after its power cut", relay)
	}
}

// Its flood fills all the cores that a queue would give it, so it runs before the queues.
func TestFloodReplay(t *testing.T) {
	requireLong(t)
	mustPass(t, "two-cores/flood-replay")
}

func TestTwoCoreSet(t *testing.T) {
	q := newQueue(t)
	defer q.Wait()
	for _, name := range twoCoreSet {
		q.run(name, coresFor(name), func(t *testing.T) { mustPass(t, name) })
	}
}

func TestRunsStartFromSavedStores(t *testing.T) {
	const name = "two-cores/history"
	q := newQueue(t)
	defer q.Wait()
	q.run(name, coresFor(name)+1, func(t *testing.T) { // TLS and ECDSA cost more.
		stores := t.TempDir()
		for range 2 { // The first run makes them.
			out := recordDir(t)
			if err := runAndLogCost(t, rig(t, name, out, "--stores", stores)); err != nil {
				t.Fatal(err)
			}
			if c := passed(t, out).Cost; min(c.RelayCPU, c.AuditorCPU, c.RigCPU) <= 0 || min(c.Frames, c.Syncs, c.PeerBytes, c.ClientBytes, c.LogRequests) <= 0 {
				t.Errorf("a part was not counted: %v", c)
			}
		}
	})
}

func TestSixtyRelaySet(t *testing.T) {
	requireLong(t)
	if runtime.NumCPU() < 16 {
		t.Skip("72 nodes under load need 16 cores")
	}
	for _, name := range sixtyRelaySet {
		t.Run(name, func(t *testing.T) { mustPass(t, name) })
	}
}
