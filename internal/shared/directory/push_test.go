package directory_test

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAPushDoesNotGoBelowThreeAuditors(t *testing.T) {
	for step, safe := range map[[2]int]bool{{4, 3}: true, {4, 2}: false, {3, 2}: false, {2, 2}: true, {2, 1}: true} {
		old := must.Get(directory.Sign(withAuditors(directory.Spec{}, 1, step[0]), keyNamed("keeper")))
		spec := withAuditors(old.Spec(), 1, step[1])
		spec.Serial, spec.Quorum = spec.Serial+1, 0
		if err := directory.CheckPush(old.Bytes(), must.Get(directory.Sign(spec, keyNamed("keeper"))).Bytes()); (err == nil) != safe {
			t.Errorf("from %d auditors to %d: %v", step[0], step[1], err)
		}
	}
}
