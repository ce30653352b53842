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
	const name, wiped = "two-cores/folding-faults", "auditor-1"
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

// onlyUnready describes a run whose one failure is that a node was not ready in time. It is nil for any other run.
func onlyUnready(r *report.Report, node string) (symptom error) {
	if len(r.Missed) > 0 || r.HandIns.Acknowledged == 0 {
		return nil
	}
	for _, v := range slices.Concat(r.Check.Promises[:], r.Check.Rules) {
		switch {
		case v.State != check.Violated && v.State != check.Undecided:
		case v.Name == check.RecoveryRule && v.Violations == 1 && strings.HasPrefix(v.Examples[0], node+" "):
			symptom = errors.New(v.Examples[0])
		default:
			return nil
		}
	}
	return symptom
}
