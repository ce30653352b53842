package custody

import (
	"math/big"
	"slices"
	"testing"
)

// chanceOfLiars bounds the share of networks in which some honest relay has so many liars in its first
// places, if 5% lie, rounded up. For one relay that is a hypergeometric tail, and the relays' chances are added up.
func chanceOfLiars(relays, atLeast, places int) float64 {
	choose := func(n, k int) *big.Int { return new(big.Int).Binomial(int64(n), int64(k)) }
	liars, others, ways := (relays+19)/20, relays-1, new(big.Int)
	places = min(places, others)
	for met := atLeast; met <= min(liars, places); met++ {
		ways.Add(ways, new(big.Int).Mul(choose(liars, met), choose(others-liars, places-met)))
	}
	chance, _ := new(big.Rat).SetFrac(ways, choose(others, places)).Float64()
	return float64(relays-liars) * chance
}

func TestUnderOnePercentOfNetworksHaveARelayAtRisk(t *testing.T) {
	worst := 0.0
	for relays := 20; relays <= 1000; relays++ {
		s := SizesFor(relays)
		// Liars confirm first and keep nothing. Then the owner crashes, and one honest relay that confirmed.
		noCopy := chanceOfLiars(relays, s.Copies-1, s.Custodians)
		noKey := chanceOfLiars(relays, s.Shares-s.Threshold, s.Holders)
		// Shares walk on past two crashed relays, and past each liar that takes its share and refuses.
		opened := chanceOfLiars(relays, s.Threshold, s.Holders+2+s.Threshold-1)
		if worst = max(worst, noCopy+noKey+opened); worst >= 0.01 {
			t.Fatalf("%d relays, %+v: %.2f%% of networks are at risk", relays, s, 100*worst)
		}
		if slices.Contains([]int{20, 30, 60, 70, 100, 400, 1000}, relays) {
			t.Logf("%d relays: no copy %.3f%%, no key %.3f%%, opened %.3f%%", relays, 100*noCopy, 100*noKey, 100*opened)
		}
	}
	t.Logf("at the worst size: %.3f%%", 100*worst)
}

func TestTheChanceOfLiarsAgreesWithAHandCount(t *testing.T) {
	// Both of two liars stand among 8 of 39 places, for any of 38 honest relays.
	if got, want := chanceOfLiars(40, 2, 8), 38*8.0/39*7/38; got < want*0.999999 || got > want*1.000001 {
		t.Errorf("got %v, want %v", got, want)
	}
}
