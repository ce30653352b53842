package mix

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
)

func allRoads(relays, columns int) (names []string, roads map[string]*Roads) {
	roads = map[string]*Roads{}
	for i := range relays {
		names = append(names, relayName(i))
	}
	for i, name := range names {
		roads[name] = NewRoads(names, i, columns, [32]byte{byte(i), byte(i >> 8)})
	}
	return names, roads
}

func TestTheExitIsEvenFromEveryRelayOfAnyGrid(t *testing.T) {
	const each = 400
	for _, relays := range []int{3, 5, 6, 11, 17, 23} {
		names, roads := allRoads(relays, 5)
		for _, from := range names {
			first, second := map[string]int{}, map[string]int{}
			for range each * relays {
				carrier := roads[from].Carrier(allUp)
				other := carrier
				for other == carrier {
					other = roads[from].Carrier(allUp)
				}
				first[roads[carrier].Exit(allUp)]++
				second[roads[other].Exit(allUp)]++
			}
			for _, exit := range names {
				// A second road avoids the first one's column, which favours short columns a little.
				if math.Abs(float64(first[exit]-each)) > each/5 || math.Abs(float64(second[exit]-each)) > each/3 {
					t.Errorf("of %d relays, %s exits at %s %d and %d times, want %d", relays, from, exit, first[exit], second[exit], each)
				}
			}
		}
	}
}

func TestASecondRoadIsAnotherAndAsEven(t *testing.T) {
	const relays, each = 5, 400
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, relays, 1)
		var seen sync.Map
		n.locked(func() {
			n.serve = func(_ context.Context, h head.Head) bool {
				_, again := seen.LoadOrStore(h.ID(), true)
				return again
			}
		})
		heads := n.handIn(0, relays*each)
		n.crowdAt(0)
		n.wantReceipts(time.Minute, heads)
		second, same := map[string]int{}, 0
		n.locked(func() {
			for _, exits := range n.exits {
				if second[exits[1]]++; exits[0] == exits[1] {
					same++
				}
			}
		})
		for i := range relays {
			if math.Abs(float64(second[relayName(i)]-each)) > each/3 || same > each/10 {
				t.Fatalf("the second exits are %v, and %d were also the first", second, same)
			}
		}
	})
}

func allUp(string) bool { return true }

// Or else an exit of that column would know that a head is from another row.
func TestACarrierThatIsDownClosesNoColumn(t *testing.T) {
	names, roads := allRoads(10, 5)
	carriers := map[string]int{}
	for range 1000 {
		carriers[roads[names[0]].Carrier(func(name string) bool { return name != names[1] })]++
	}
	if carriers[names[1]] > 0 || math.Abs(float64(carriers[names[6]]-200)) > 50 {
		t.Errorf("the carriers are %v", carriers)
	}
}
