package round

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARoundNeedsMoreCrowdsThanThereMayBeLiars(t *testing.T) {
	for relays, want := range map[int]Rules{
		3: {Need: 1, Lull: 1500 * time.Millisecond}, 4: {Need: 2, Lull: 2 * time.Second}, 39: {Need: 2, Lull: 19500 * time.Millisecond},
		40: {Need: 4, Lull: 3 * time.Minute}, 400: {Need: 22, Lull: 6 * time.Minute},
	} {
		want.Step = time.Second / StepsPerTick
		if got := RulesOf(hosttest.New(t, relays, 1).Directory()); got != want {
			t.Errorf("%d relays: %+v, want %+v", relays, got, want)
		}
	}
}

func TestNoTickMakesALullOutlastTheTenMinutes(t *testing.T) {
	for _, relays := range []int{39, 400} {
		network := hosttest.New(t, relays, 1)
		network.Amend(func(spec *directory.Spec) { spec.Timing = directory.Timing{Tick: time.Minute, Lease: time.Hour} })
		if lull := RulesOf(network.Directory()).Lull; lull > 6*time.Minute {
			t.Errorf("%d relays have a lull of %v", relays, lull)
		}
	}
}
