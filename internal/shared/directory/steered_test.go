package directory

import (
	"errors"
	"testing"

	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestAKeeperCannotDrawAJoinersPlaceAgainUntilItLikesIt(t *testing.T) {
	const relays, joiner = 20, "joiner"
	first := mustSign(t, specOf(relays, 0))
	steered := 0
	for _, victim := range names(first.Relays())[:3] {
		for d := first; d.Serial() < 200; {
			if next := mustSign(t, withRelay(d.Spec(), joiner)); next.After(victim, Relay)[0].Name == joiner && CheckStep(d, next) == nil {
				steered++
				break
			}
			unchanged := d.Spec() // It keeps that draw to itself, and publishes this.
			unchanged.Serial++
			d = mustSign(t, unchanged)
		}
	}
	var symptom error
	if steered == 3 {
		symptom = errors.New("the joiner becomes the first custodian of each relay that the keeper picks")
	}
	knownbug.Expect(t, "K205", symptom)
}
