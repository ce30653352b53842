package round

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	question := Question{Relay: strings.Repeat("a", peertest.Name), Signature: make([]byte, 64)}
	peertest.Carries(t, gather, batch{Questions: slices.Repeat([]Question{question}, maxCarried)}, News{})
}
