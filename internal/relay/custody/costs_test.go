package custody

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

// Before each custodian was the heir of its own copy, three relays did.
func TestALapseShowsAHeadToNoMoreThanThreeRelays(t *testing.T) {
	simulateLease(t, 20, shortLease, func(w *world) {
		heads := w.acknowledged(first, 1)
		time.Sleep(beat) // For the spare copies.
		w.crash(first)
		time.Sleep(3 * shortLease)
		w.checkNotLost(heads)
		var symptom error
		if readers := w.pendingAt(heads[0]); len(readers) > 3 {
			symptom = fmt.Errorf("%d relays have read it", len(readers))
		}
		knownbug.Expect(t, "K68", symptom)
	})
}

func TestParcelsThatFewCustodiansHaveDoNotWaitForTheirWipedOwnersSlowLink(t *testing.T) {
	s := SizesFor(20)
	simulateNear(t, 20, s.Holders+s.LyingCustodians(), func(w *world) {
		heads, _ := w.leaveWithFew(s.LyingCustodians())
		w.startOnDownlink(5000)
		time.Sleep(5 * shortLease)
		var symptom error
		if slices.ContainsFunc(heads, func(h head.Head) bool { return len(w.pendingAt(h)) == 0 }) {
			symptom = errors.New("after five leases, some heads are in no relay's mix")
		}
		knownbug.Expect(t, "K85", symptom)
		w.awaitReturn(heads, 9*time.Minute)
	})
}

// A link that sends the trial's copies just in time passes it, and keeps its lease.
func TestAnUplinkThatPassesItsTrialCarriesAnyBacklogInTenMinutes(t *testing.T) {
	simulate(t, 3, func(w *world) {
		drainTime := func(backlog int) time.Duration {
			o := &owner{env: w.relay(first).env, bytes: int64(backlog), hooks: Hooks{Queued: func() int { return backlog }}}
			return time.Duration(backlog/(o.trialSize()*w.sizes().Custodians)) * sealTimeout
		}
		if took := drainTime(50 << 20); took > 10*time.Minute {
			w.t.Errorf("50 MiB can take %v", took)
		}
		var symptom error
		if took := drainTime(400 << 20); took > 10*time.Minute {
			symptom = fmt.Errorf("400 MiB can take %v", took)
		}
		knownbug.Expect(w.t, "U3", symptom)
	})
}
