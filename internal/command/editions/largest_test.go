package editions

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/peer/peertest"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	peertest.Carries(t, Trade, make([]byte, directory.MaxSize), make([]byte, directory.MaxSize))
}
