package fold

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	peertest.Carries(t, Vouch, make([]Tree, maxTrees), make([]bool, maxTrees))
	peertest.Carries(t, copied, make([]Tree, maxTrees), make([]bool, maxTrees))
}
