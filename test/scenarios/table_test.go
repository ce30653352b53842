package scenarios_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/rig/check"
)

func TestDriversRunInSeveralProcessesOnABoundHistory(t *testing.T) {
	const name = "two-cores/apart"
	q := newQueue(t)
	defer q.Wait()
	q.run(name, coresFor(name)+1, func(t *testing.T) {
		stores, out := t.TempDir(), recordDir(t)
		if output, err := exec.Command(filepath.Join(bin, "pollenrig"), "bind", pathOf(name), "--stores", stores).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		if err := runAndLogCost(t, rig(t, name, out, "--drivers", "2", "--stores", stores)); err != nil {
			t.Fatal(err)
		}
		r, processes := passed(t, out), map[string]int{}
		for _, p := range r.Rig {
			processes[p.Task]++
		}
		if processes["clients"] != 2 || processes["logs"] != 2 || processes["observer"] != 2 {
			t.Errorf("the rig's processes: %v", processes)
		}
		if c := r.Cost; c.LogRequests == 0 || c.Polls == 0 || r.Check.Promises[0].State != check.Held || len(r.Check.Forks) != 3 {
			t.Errorf("a process has left no figures, or the observer has looked for no head:\n%s", r.Text(true))
		}
		for _, f := range r.Check.Forks {
			if s := f.HeldBy; s.First > s.Half || s.Half > s.Most || s.Most > s.Last || s.Last != f.Held {
				t.Errorf("%v spread as %+v", f, s)
			}
		}
		table := r.Table()
		for _, row := range []string{" hand_in ", " trip ", " hop_home ", " sync ", "auditors up to the 90%", "the first auditor, auditor-"} {
			if !strings.Contains(table, row) {
				t.Errorf("no %q in\n%s", row, table)
			}
		}
	})
}
