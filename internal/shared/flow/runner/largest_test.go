package runner

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
	"keelstone.example/treepollen/internal/shared/flow"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	// A link counts itemBytes for each item, beside its head or receipt.
	for _, length := range []int{0, 200, head.MaxSize} {
		count := peer.MaxMessage / (length + itemBytes) / 3
		offers := Part{Offers: slices.Repeat([]*Offer{{Head: make([]byte, length)}}, count)}
		results := Part{Results: slices.Repeat([]flow.Result{{Receipt: make([]byte, length)}}, count)}
		for _, part := range []Part{offers, results} {
			peertest.Arrives(t, Frame{Ordinary: Parts{part, part, part}})
		}
	}
}
