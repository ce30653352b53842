package heartbeat

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

// targetKeys is about how many pages and heads a relay of the target has.
const targetKeys = 45_000

// fillLists gives the door and all that it may ask the target's keys. The page stays the oldest.
func (n *testNet) fillLists() {
	for _, name := range append(n.ring()[:MostAsked], door) {
		for _, key := range keysFrom(0, targetKeys) {
			n.of(name).Vouch(key)
		}
	}
}

// timeWithoutMargin says for how much of a span hand-ins of the page would have to ask.
func (n *testNet) timeWithoutMargin(span time.Duration) (without time.Duration) {
	const step = 10 * time.Millisecond
	for range span / step {
		if time.Sleep(step); !n.of(door).HasSpareCopies(page) {
			without += step
		}
	}
	return without
}

// spaceThreeZones deals the ring into zones in turn, as a first edition does, and gives their relays. The door's is the last.
func (n *testNet) spaceThreeZones() (zones [3][]string) {
	ring := append(n.ring(), door)
	n.Amend(func(spec *directory.Spec) {
		for i, node := range spec.Nodes {
			if at := slices.Index(ring, node.Name); at >= 0 {
				spec.Nodes[i].Zone, zones[at%3] = fmt.Sprint("zone-", at%3), append(zones[at%3], node.Name)
			}
		}
	})
	for _, name := range ring {
		n.Crash(name)
		n.start(name).Vouch(page)
	}
	return zones
}

func TestABusyRelayHasItsMarginBackAtOnceWhenAZoneFallsSilent(t *testing.T) {
	for nth := range 2 {
		simulate(t, 60, 0, func(n *testNet) {
			zones := n.spaceThreeZones()
			n.fillLists()
			n.serveClients(100)
			time.Sleep(time.Minute)
			n.silence(zones[nth]...)
			if without := n.timeWithoutMargin(20 * time.Second); without > lateAfter {
				t.Errorf("public heads lack their margin for %v", without)
			}
		})
	}
}

func TestAStartingRelayReadsTheTargetsListsInTwoSeconds(t *testing.T) {
	simulate(t, 60, 3, func(n *testNet) {
		n.fillLists()
		began := time.Now()
		if !n.confirms(page) {
			t.Errorf("its first round confirms nothing in %v", time.Since(began))
		}
		for !n.of(door).HadCopies(page) {
			time.Sleep(10 * time.Millisecond)
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("it knows of the oldest page after %v", took)
		}
	})
}
