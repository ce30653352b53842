package mix

import (
	"math"
	"testing"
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
			exits := map[string]int{}
			for range each * relays {
				exits[roads[roads[from].Carrier(allUp)].Exit(allUp)]++
			}
			for _, exit := range names {
				if math.Abs(float64(exits[exit]-each)) > each/5 {
					t.Errorf("of %d relays, %s exits at %s %d times, want %d", relays, from, exit, exits[exit], each)
				}
			}
		}
	}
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
