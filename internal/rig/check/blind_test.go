package check_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/check"
)

func TestTheCheckerSeesAnEarlyReleaseInABusyNetwork(t *testing.T) {
	releasesAtOnce := func(busy bool) check.State {
		r := newRun(t)
		if busy {
			r.visitors("relay-2", 50)
		}
		r.wait(time.Hour)
		head := r.private("relay-1", 1)
		r.wait(time.Millisecond) // No client has come since, to any relay.
		r.publish(head)
		return r.check().Promises[3].State
	}
	if got := releasesAtOnce(false); got != check.Violated {
		t.Errorf("with no crowd at all, promise 4 is %s", got)
	}
	var symptom error
	if releasesAtOnce(true) != check.Violated {
		symptom = errors.New("a crowd of an hour before explains the release")
	}
	knownbug.Expect(t, "K61", symptom)
}
