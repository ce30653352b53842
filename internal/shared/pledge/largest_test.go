package pledge

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	// Many logs have ordinary heads, or the target's 14 have the longest.
	for logs, length := range map[int]int{peertest.Logs: peertest.Checkpoint, 150: 4 << 10, 14: head.MaxSize} {
		checkpoint := make([]byte, length)
		claim := Claim{Checkpoint: checkpoint, Lineage: make([]byte, lineageRoom/logs), Pin: strings.Repeat("a", 64), Passed: make([]Passed, min(16, 4096/logs)+1)}
		holders := slices.Repeat([]string{strings.Repeat("a", peertest.Name)}, 32)
		peertest.Carries(t, Put, Pledge{Earlier: make([]Mark, maxLives), Holders: holders, Claims: slices.Repeat([]Claim{claim}, logs)}, 0)
		kept := cosignature{Checkpoint: checkpoint, Line: make([]byte, peertest.Name+128)}
		peertest.Carries(t, getCosignatures, make([]byte, 32), slices.Repeat([]cosignature{kept}, logs))
		peertest.Carries(t, swapVote, signedVote{Vote: Vote{First: &claim}}, signedVote{Vote: Vote{First: &claim}})
	}
	peertest.Carries(t, listAuditors, head.LogID{}, make([]knownAuditor, 10*peertest.Auditors))
}
