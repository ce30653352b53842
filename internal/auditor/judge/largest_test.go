package judge

import (
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	peertest.Carries(t, tally, make([]budget.Mark, maxMarks), struct{}{})
	peertest.Carries(t, readMarks, budget.Cursor{}, marksPage{Marks: make([]budget.Mark, budget.PageMarks)})
	periods := make([]budget.Period, 24_000) // A sweep binds that many heads, each of which may have its own hour.
	peertest.Carries(t, askWithin, periodsOfLog{Periods: periods}, periods)
	peertest.Carries(t, askBacking, backingRequest{Trees: make([]head.Tree, offeredAtOnce)}, backing{})
	peertest.Carries(t, lend, loanRequest{}, loan{Bridge: &mirror.Bridge{Proof: make(head.Proof, 63)}})
	peertest.Carries(t, swapShown, make([]byte, head.MaxSize), make([]byte, head.MaxSize))
	first := &pledge.Claim{Checkpoint: make([]byte, head.MaxSize), Lineage: make([]byte, 1<<20)}
	peertest.Carries(t, askVote, motion{First: first}, vote{Vote: pledge.Vote{First: first}})
}
