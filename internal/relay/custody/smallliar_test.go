package custody

import (
	"fmt"
	"testing"
	"time"
)

func TestOneLiarCannotEndARestartedOwnersLeaseInASmallNetwork(t *testing.T) {
	for _, relays := range []int{4, 6} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			simulateLease(t, relays, shortLease, func(w *world) {
				w.lie(w.ring(first)[1], givesNoShares)
				w.start(first)
				heads := w.acknowledged(first, 1)
				time.Sleep(2 * stalledLeases * shortLease)
				w.checkPendingAt(heads, first)
				w.acknowledged(first, 1)
			})
		})
	}
}

func TestTheOnlyCopyGetsOutIfItsOwnerCannotFetchIt(t *testing.T) {
	simulateLease(t, 5, shortLease, func(w *world) {
		ring := w.ring(first)
		w.Net.Partition(func(from, to string) bool { return from == first && (to == ring[2] || to == ring[3]) })
		heads := w.acknowledged(first, 1)
		alwaysAnswer(w.relay(ring[0]).env, Fetch, Parcels{})
		w.wipe(first, ring[1])
		w.Net.Partition(nil)
		w.start(first, ring[1])
		time.Sleep(3 * stalledLeases * shortLease)
		w.checkNotLost(heads)
	})
}
