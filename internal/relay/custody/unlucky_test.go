package custody

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestAHeadOutlivesTwoCrashesThoughLiarsCrowdAmongItsCustodians(t *testing.T) {
	for _, relays := range []int{21, 30, 50, 70} {
		if err := lostBesideLiars(t, relays); err != nil {
			t.Errorf("%d relays: %v", relays, err)
		}
	}
}

func TestAHeadOutlivesTwoCrashesAtTheUnluckiestRelayOfFourHundred(t *testing.T) {
	knownbug.Expect(t, "K172", lostBesideLiars(t, 400))
}

// lostBesideLiars puts 5% of the relays, rounded up, into a relay's first places, as far as a parcel's copies reach.
func lostBesideLiars(t *testing.T, relays int) (symptom error) {
	s := SizesFor(relays)
	liars := min((relays+19)/20, s.Copies-1)
	simulateNear(t, relays, s.Holders, func(w *world) {
		ring := w.ring(first)
		for _, name := range ring[:liars] {
			w.lie(name, givesNoShares)
		}
		w.forgetful(ring[s.Copies:s.Custodians])
		time.Sleep(15 * time.Second)
		heads := w.acknowledged(first, 1)
		w.wipe(first, ring[liars])
		if time.Sleep(shortLease + handover); len(w.pendingAt(heads[0])) == 0 {
			symptom = fmt.Errorf("beside %d liars, no honest relay has the head", liars)
		}
	})
	return symptom
}

func TestFivePercentOfRelaysOpenNoParcelWhereverTheyStand(t *testing.T) {
	const relays = 400
	simulateNear(t, relays, SizesFor(relays).Holders, func(w *world) {
		w.acknowledged(first, 1)
		liars := firstOf(namesOf(KeyHolders(w.Directory(), first)), min(w.sizes().Threshold, relays/20))
		parcels := parcelsOn(w.Disk(liars[0]), first)
		p := parcels[len(parcels)-1]
		var symptom error
		if _, err := p.openWithShares(w.sharesAt(p, liars)); err == nil {
			symptom = fmt.Errorf("%d key holders open a live relay's parcel", len(liars))
		}
		knownbug.Expect(w.t, "K69", symptom)
	})
}

func TestHeirsThatRestartOftenStillTakeOverFromADeadOwner(t *testing.T) {
	simulate(t, 5, func(w *world) {
		heads, others := w.acknowledged(first, 1), w.ring(first)
		w.crash(first)
		for range 10 {
			if time.Sleep(lease / 2); len(w.pendingAt(heads[0])) > 0 {
				return
			}
			w.start(others...)
		}
		w.t.Error("no heir has the head after five leases")
	})
}

func TestARelaysStolenKeyOpensNoParcelThatWasFreed(t *testing.T) {
	simulateNear(t, 60, 10, func(w *world) {
		w.acknowledged(first, 1)
		kept := w.lastParcel() // by a lying custodian
		if time.Sleep(2 * shortLease); len(w.sharesAt(kept, w.ring(first)[:10])) > 0 {
			w.t.Fatal("the shares are not erased")
		}
		var symptom error
		if contents, _ := kept.openAsOwner(hosttest.Key(first)); bytes.Contains(contents, []byte(origin)) {
			symptom = errors.New("the key shows the parcel's head")
		}
		knownbug.Expect(w.t, "K84", symptom)
	})
}
