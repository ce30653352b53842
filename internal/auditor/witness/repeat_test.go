package witness

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

// A feed that is ready may still lag.
func TestAHintThatStaysClosedMakesNoBusyLoop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hint, tries, began := make(chan struct{}), 0, time.Now()
		close(hint)
		repeatUntil(t.Context(), func() bool { return tries == 100 }, hint, func() { tries++ })
		if took := time.Since(began); took < time.Minute {
			t.Errorf("%d tries took %v", tries, took)
		}
	})
}
