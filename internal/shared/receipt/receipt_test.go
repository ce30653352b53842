package receipt_test

import (
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

var log = headtest.NewSigner("example.com/log")

func issue(name string, count int) (heads []head.Head, receipts []receipt.Receipt) {
	var findings []receipt.Finding
	for i := range count {
		h := log.Head(head.Tree{N: int64(i + 1)})
		heads = append(heads, h)
		findings = append(findings, receipt.Finding{Head: receipt.SubjectOf(h), Bridge: &mirror.Bridge{From: h.Tree(), Proof: head.Proof{{1}}}})
	}
	return heads, receipt.Issue(name, hosttest.Key(name), findings)
}

func TestAReceiptIsGoodForItsOwnHeadAlone(t *testing.T) {
	d := hosttest.New(t, 3, 1, log.Config()).Directory()
	var v receipt.Verifier
	for count := 1; count <= 9; count++ {
		heads, receipts := issue("auditor-0", count)
		for i, h := range heads {
			for k, r := range receipts {
				if v.VerifyID(d, receipt.SubjectOf(h), r) != (i == k) {
					t.Errorf("of %d, receipt %d for head %d: %v", count, k, i, i != k)
				}
			}
		}
	}
}

func TestNoChangeToAReceiptPassesThoughItsBatchIsKnown(t *testing.T) {
	d := hosttest.New(t, 3, 2, log.Config()).Directory()
	heads, receipts := issue("auditor-0", 3)
	var v receipt.Verifier
	if !v.VerifyID(d, receipt.SubjectOf(heads[1]), receipts[1]) {
		t.Fatal("the receipt does not verify")
	}
	for what, change := range map[string]func(*receipt.Receipt){
		"held":     func(r *receipt.Receipt) { r.Held = true },
		"deposit":  func(r *receipt.Receipt) { r.Undeposited = true },
		"bridge":   func(r *receipt.Receipt) { r.Bridge = nil },
		"proof":    func(r *receipt.Receipt) { r.Bridge.Proof[0][0]++ },
		"tree":     func(r *receipt.Receipt) { r.Bridge.To.N++ },
		"evidence": func(r *receipt.Receipt) { r.Evidence = []byte("{}") },
		"signer":   func(r *receipt.Receipt) { r.Auditor = "auditor-1" },
		"index":    func(r *receipt.Receipt) { r.Index = 0 },
	} {
		r, _ := peer.Decode[receipt.Receipt](peer.Encode(receipts[1]))
		if change(&r); v.VerifyID(d, receipt.SubjectOf(heads[1]), r) {
			t.Errorf("a receipt passes with another %s", what)
		}
	}
	if heads, receipts = issue("relay-0", 1); v.VerifyID(d, receipt.SubjectOf(heads[0]), receipts[0]) {
		t.Error("a relay's word passes for a receipt")
	}
}
