package scenarios_test

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/report"
)

func TestFoldingUnderFaults(t *testing.T) {
	requireLong(t)
	const name = "two-cores/folding-faults"
	wiped := []string{"auditor-1", "auditor-3"} // on an empty disk, and on one from before the window
	besideOthers(t, name)
	out := recordDir(t)
	err := rig(t, name, out).Run()
	if err == nil {
		passed(t, out)
		return
	}
	r, judging := report.Judge(out)
	if exit, ran := errors.AsType[*exec.ExitError](err); !ran || exit.ExitCode() != 1 || judging != nil || onlyUnready(r, wiped) == nil {
		t.Fatal(errors.Join(err, judging))
	}
	knownbug.Allow(t, "R4", onlyUnready(r, wiped))
}

// onlyUnready describes a run whose one failure is that some of nodes were not ready in time. It is nil for any other run.
func onlyUnready(r *report.Report, nodes []string) (symptom error) {
	ofAnother := func(example string) bool {
		node, _, _ := strings.Cut(example, " ")
		return !slices.Contains(nodes, node)
	}
	if len(r.Missed) > 0 || r.HandIns.Acknowledged == 0 {
		return nil
	}
	for _, v := range slices.Concat(r.Check.Promises[:], r.Check.Rules) {
		switch {
		case v.State != check.Violated && v.State != check.Undecided:
		case v.Name == check.RecoveryRule && v.Violations == len(v.Examples) && !slices.ContainsFunc(v.Examples, ofAnother):
			symptom = errors.New(v.Examples[0])
		default:
			return nil
		}
	}
	return symptom
}
