package hop_test

import (
	"math"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func BenchmarkTheMessagesOfAHopWithEightHeads(b *testing.B) {
	findings := make([]receipt.Finding, 8)
	for i := range findings {
		findings[i].Bridge = &mirror.Bridge{Proof: make(head.Proof, 24)}
	}
	var part hop.Part
	var reply hop.Reply
	for _, r := range receipt.Issue("auditor-0", hosttest.Key("auditor-0"), findings) {
		part.Offers = append(part.Offers, hop.Offer{Token: math.MaxUint64, Head: make([]byte, 200)})
		reply.Results = append(reply.Results, hop.Result{Token: math.MaxUint64, Receipt: &r})
	}
	for b.Loop() {
		must.Get(peer.Decode[hop.Part](peer.Encode(part)))
		must.Get(peer.Decode[hop.Reply](peer.Encode(reply)))
	}
	b.ReportMetric(float64(len(peer.Encode(part))+len(peer.Encode(reply))), "bytes")
}
