package lookout

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer/peertest"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	longest := row{Relay: strings.Repeat("a", peertest.Name), Detail: strings.Repeat("a", maxText)}
	peertest.Carries(t, read, struct{}{}, slices.Repeat([]row{longest}, directory.MaxNodes))
}
