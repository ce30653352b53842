package runner

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestOneOfFourRelaysTakesLittleOverAQuarterOfAFullRoad(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		s.judgeIn(100 * time.Millisecond)
		replays := s.handIn("relay-3", true, fork, 5000)
		for _, relay := range []string{"relay-0", "relay-1", "relay-2"} {
			s.handIn(relay, false, usual, 5000)
		}
		time.Sleep(10 * time.Second)
		missing, done := replays.Load(), s.done.Load()
		time.Sleep(30 * time.Second)
		var symptom error
		if own, all := missing-replays.Load(), s.done.Load()-done; 3*own > all {
			symptom = fmt.Errorf("a relay that sends forks without end gets %d of %d receipts", own, all)
		}
		knownbug.Expect(t, "K182", symptom)
	})
}
