package ledger

import (
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	peertest.Carries(t, askDates, make([]pieceName, datesAtOnce), make([]int64, datesAtOnce))
	peertest.Carries(t, reportAges, struct{}{}, make([]reportAge, int(Findings)*peertest.Logs))
	peertest.Carries(t, HandOver, make([]byte, evidence.MaxSize), struct{}{})
}
