package custody

import (
	"os"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

// timeToHeirs is how long after a fault an heir has the heads. The owner's machine and its first
// custodian's fall silent, some time after the acknowledgement.
func timeToHeirs(t *testing.T, relays int, lease, after time.Duration, clean bool) (took time.Duration) {
	simulateLease(t, relays, lease, func(w *world) {
		heads, custodian := w.acknowledged(first, 3), w.ring(first)[0]
		if time.Sleep(after); clean {
			w.relay(first).stop()
			time.Sleep(2 * roundTrip)
		}
		w.wipe(first, custodian)
		w.isolate(first, custodian)
		took = timed(func() {
			for limit := time.Now().Add(time.Hour); len(w.pendingAt(heads[0])) == 0 && time.Now().Before(limit); {
				time.Sleep(50 * time.Millisecond)
			}
		})
	})
	return took
}

func TestTheDefaultLeaseIsShortAfterACrashAndLongAfterAStop(t *testing.T) {
	standard := directory.Timing{}.WithDefaults().Lease
	for _, relays := range []int{4, 9} {
		if took := timeToHeirs(t, relays, standard, 0, false); took < standard || took > 15*time.Second {
			t.Errorf("%d relays: heirs came %v after a crash", relays, took)
		}
		if took := timeToHeirs(t, relays, standard, 0, true); took < 2*time.Minute || took > 2*time.Minute+handover {
			t.Errorf("%d relays: heirs came %v after a clean stop", relays, took)
		}
	}
}

func TestARelayThatIsBackHasTheShortLeaseAgain(t *testing.T) {
	simulate(t, 5, func(w *world) {
		heads := w.acknowledged(first, 1)
		w.relay(first).stop()
		time.Sleep(time.Second)
		w.start(first)
		w.wipe(first)
		time.Sleep(lease + handover)
		w.checkNotLost(heads)
	})
}

// TestLeaseStudy prints the table in journal/custody-lease.md.
func TestLeaseStudy(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1")
	}
	const relays = 40
	for _, lease := range []time.Duration{8 * time.Second, 12 * time.Second, 15 * time.Second, time.Minute} {
		soonest, latest := time.Hour, time.Duration(0)
		for after := time.Duration(0); after < lease/2; after += lease / 16 {
			took := timeToHeirs(t, relays, lease, after, false)
			soonest, latest = min(soonest, took), max(latest, took)
		}
		if soonest < lease/2 || latest > lease+handover {
			t.Errorf("a lease of %v ends after %v to %v", lease, soonest, latest)
		}
		var calls float64
		simulateLease(t, relays, lease, func(w *world) {
			before := w.calls.Load()
			time.Sleep(2 * time.Minute)
			calls = float64(w.calls.Load()-before) / relays / 120
		})
		t.Logf("lease %v: heirs %v to %v after a crash, %v after a clean stop; an idle relay makes %.1f calls a second",
			lease, soonest, latest, timeToHeirs(t, relays, lease, 0, true), calls)
	}
}
