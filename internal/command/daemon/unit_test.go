package daemon

import (
	"os"
	"regexp"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestTheSystemdUnitWaitsForTheClock(t *testing.T) {
	unit := must.Get(os.ReadFile("../../../contrib/treepollen@.service"))
	// After alone orders the two, but does not start the target.
	for _, setting := range []string{"Wants", "After"} {
		if !regexp.MustCompile(`(?m)^` + setting + `=.*\btime-sync\.target\b`).Match(unit) {
			t.Errorf("%s= lacks time-sync.target", setting)
		}
	}
}
