package e2e

import (
	"errors"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestARelayThatCannotWriteStopsAndLosesNothing(t *testing.T) {
	w := newWorld(t, 3, 1)
	relay := w.Relays[0]
	before := w.fork("before", relay)
	// With a largest file of no bytes, the kernel fails each of the relay's writes.
	must.Do(unix.Prlimit(relay.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	if got := w.handInAs(w.newClient(), relay, w.log.Sign(w.log.Size()-1)); got != client.Retry {
		t.Errorf("a head that the relay could not write was answered %q", got)
	}
	w.await("the relay stops", func() bool {
		select {
		case <-relay.Done():
			return true
		default:
			return false
		}
	})
	if exit, ok := errors.AsType[*exec.ExitError](relay.Wait()); !ok || exit.ExitCode() != 1 {
		t.Errorf("the relay ended with %v", relay.Wait())
	}
	w.restart(relay)
	w.traffic(w.Relays...)
	w.awaitProof(before)
}
