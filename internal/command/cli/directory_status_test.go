package cli

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestOnlyANodeThatIsReadyUnderTheEditionAndItsKeysWaitsForNothing(t *testing.T) {
	d := hosttest.New(t, 3, 1).Directory()
	for status, waits := range map[*api.Status]bool{
		{Ready: true, Directory: d.Serial()}:                 false,
		{Ready: true, Directory: d.Serial(), OnOldKey: true}: true,
		{Ready: true, Directory: d.Serial() - 1}:             true,
		{Ready: true, Directory: d.Serial() + 1}:             true,
		{Directory: d.Serial()}:                              true,
	} {
		if cause := causeOfWaiting(d, *status); (cause != "") != waits {
			t.Errorf("%+v waits for %q", *status, cause)
		}
	}
}
