package heartbeat

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	peertest.Carries(t, Beat, Question{}, Answer{Withdrawn: make([]Key, maxWithdrawn), Vouched: make([]Key, keysPerAnswer)})
}
