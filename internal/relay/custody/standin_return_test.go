package custody

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

// Of three relays, the two custodians are up in turn, so no epoch makes its copies.
func TestACustodianThatReturnsKeepsItsStandInUntilItHasTheNext(t *testing.T) {
	simulate(t, 3, func(w *world) {
		h := w.acknowledged(first, 1)[0]
		returning, other := w.leaveOnStandIns()[0], w.ring(first)[1]
		holds := func() bool {
			for _, p := range parcelsOn(w.Disk(returning), first) {
				if bytes.Contains(must.Get(p.openAsOwner(hosttest.Key(first))), h.Bytes()) {
					return true
				}
			}
			return false
		}
		w.crash(returning)
		w.start(other)
		time.Sleep(lease + 2*epoch)
		w.crash(other)
		if !holds() {
			w.t.Fatal("the custodian has no stand-in")
		}
		w.start(returning)
		var symptom error
		for began := time.Now(); time.Since(began) < 2*epoch && symptom == nil; time.Sleep(time.Millisecond) {
			if !holds() {
				symptom = fmt.Errorf("%v after its return, only the owner is up with the head", time.Since(began))
			}
		}
		knownbug.Expect(w.t, "C14", symptom)
	})
}
