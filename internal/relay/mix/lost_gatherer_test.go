package mix

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
)

// While there is no round the road is idle, and the backlog grows that the heirs' copies will join after a lease.
func TestRoundsResumeWithinHalfALeaseOfLosingTheGatherersSide(t *testing.T) {
	for _, farPlaces := range [][]int{{0}, {0, 1, 4, 9, 11}, {0, 1, 2, 3, 4}} {
		for second := range 5 { // Auditors also look for a gatherer every 5 s.
			t.Run(fmt.Sprint(farPlaces, second), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					n := newNetwork(t, large, 12)
					far := n.keepRelaysAwayFrom(farPlaces)
					go func() {
						for clock.Sleep(t.Context(), 250*time.Millisecond) {
							n.crowdAt(0, 1, 2, 3, 4, 5)
						}
					}()
					n.wantReceipts(3*time.Second, n.handIn(large-1, 1))
					time.Sleep(time.Duration(second) * time.Second)
					n.Net.Partition(func(from, to string) bool { return slices.Contains(far, from) != slices.Contains(far, to) })
					time.Sleep(250 * time.Millisecond)
					n.wantReceipts(5750*time.Millisecond, n.handIn(large-1, 1))
				})
			})
		}
	}
}

// keepRelaysAwayFrom spreads the relays over the auditors but those at some places of the ring, which it names.
func (n *network) keepRelaysAwayFrom(places []int) (far []string) {
	var near []string
	for place, auditor := range n.Directory().Auditors() {
		if slices.Contains(places, place) {
			far = append(far, auditor.Name)
		} else {
			near = append(near, auditor.Name)
		}
	}
	n.locked(func() {
		n.upstream = func(relay string) (auditors, _ []string) {
			return []string{near[int(relay[len(relay)-1])%len(near)]}, nil
		}
	})
	return far
}
