package mix

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/round"
)

func carriersOf(relays int, seed byte, lot round.Lot, try runner.Try, up func(string) bool) map[string]int {
	draws := max(40_000, 1000*relays)
	var names []string
	for i := range relays {
		names = append(names, relayName(i))
	}
	roads, carriers := NewRoads(names, runner.RoundCarriers, [32]byte{seed}), map[string]int{}
	for range draws {
		carriers[roads.Carrier(lot, try, up)]++
	}
	return carriers
}

func wantEven(t *testing.T, carriers map[string]int, count int) {
	t.Helper()
	counts, sum := slices.Collect(maps.Values(carriers)), 0
	for _, n := range counts {
		sum += n
	}
	isUneven := 5*slices.Max(counts)*count > 6*sum || 5*slices.Min(counts)*count < 4*sum
	if len(carriers) != count || isUneven || count <= runner.RoundCarriers && 5*slices.Max(counts) > 6*slices.Min(counts) {
		t.Errorf("want %d even carriers, got %v", count, carriers)
	}
}

func TestAllRelaysDrawEvenlyFromTheSameCarriers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, relays := range []int{3, 5, 16, 17, 100, 101, 400} {
		lot := round.Lot(random.Uint64())
		wantEven(t, carriersOf(relays, 1, 0, runner.Try{}, allUp), relays)
		for try, count := range map[runner.Try]int{
			{}: min(relays, runner.RoundCarriers), {Offers: 2}: min(relays, runner.RoundCarriers),
			{Draws: 1}: relays, {Draws: 100}: relays, {Offers: offersInRound}: relays,
		} {
			one, other := carriersOf(relays, 1, lot, try, allUp), carriersOf(relays, 2, lot, try, allUp)
			if wantEven(t, one, count); !maps.EqualFunc(one, other, func(int, int) bool { return true }) {
				t.Errorf("of %d relays, one draws from %v and another from %v", relays, one, other)
			}
		}
	}
}

// Only the round's name picks its carriers, so no time has more colluders among them than another.
func TestOverManyRoundsEveryRelayCarriesAsMuch(t *testing.T) {
	const relays, each = 400, 1000
	var names []string
	for i := range relays {
		names = append(names, relayName(i))
	}
	roads, random, carriers := NewRoads(names, runner.RoundCarriers, [32]byte{}), rand.New(rand.NewPCG(1, 1)), map[string]int{}
	for range relays * each {
		carriers[roads.Carrier(round.Lot(random.Uint64()), runner.Try{}, allUp)]++
	}
	for _, name := range names {
		if math.Abs(float64(carriers[name]-each)) > each/5 {
			t.Errorf("%s carries %d heads, want %d", name, carriers[name], each)
		}
	}
}

func TestARoundsCarriersServeOnlyWhileItsHeadsLeave(t *testing.T) {
	now := time.Unix(1e9, 0)
	core := NewCore(now)
	core.Hear(round.News{Round: 7, Frees: true}, round.Report{}, now, now)
	if fresh, stale := core.Lot(now), core.Lot(now.Add(2*lotLife)); fresh != 7 || stale != 0 {
		t.Errorf("the lot is %+v, and later %+v", fresh, stale)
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

// A stand-in from outside the round's carriers would carry only the heads of relays that miss one.
func TestACarrierThatIsDownLeavesItsHeadsToTheRoundsOthers(t *testing.T) {
	lot := round.Lot(1)
	carriers := carriersOf(400, 1, lot, runner.Try{}, func(name string) bool { return name != relayName(1) })
	if wantEven(t, carriers, runner.RoundCarriers-1); carriers[relayName(1)] > 0 {
		t.Errorf("the carriers are %v", carriers)
	}
}
