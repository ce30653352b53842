package witness

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	peertest.Carries(t, askStand, head.LogID{}, make([]head.Tree, maxStandTrees))
	line := Cosignature{Line: make([]byte, peertest.Name+128)}
	batch := append(slices.Repeat([]Cosignature{line}, batchItems), Cosignature{Checkpoint: make([]byte, batchBytes+head.MaxSize)})
	peertest.Carries(t, Cosignatures, Wanted{Logs: make([]head.LogID, peertest.Logs)}, Batch{Items: batch})
}
