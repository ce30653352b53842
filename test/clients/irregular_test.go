package clients

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestBothClientsTakeIrregularHeadsAlike(t *testing.T) {
	signer, tree := headtest.NewSigner("log.example"), history.Tree(5)
	configs := []head.LogConfig{signer.Config()}
	var cases []string
	for _, extension := range []string{"a\tb", "\t", "\n\t\n", "a\r", "\x00é"} {
		note := signer.Sign(tree, extension)
		cases = append(cases, string(note), string(must.Get(headtest.Logs(signer).OpenHeld(note)).Bytes()))
	}
	cases = append(cases, string(signer.Head(tree, "\xff").Bytes()))
	for algorithm, key := range map[byte]crypto.Signer{1: must.Get(rsa.GenerateKey(rand.Reader, 2048)), 3: must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))} {
		config := head.LogConfig{Origin: fmt.Sprint("ct.example/", algorithm), Key: base64.StdEncoding.EncodeToString(must.Get(x509.MarshalPKIXPublicKey(key.Public())))}
		log := must.Get(head.NewLogs([]head.LogConfig{config}))
		configs = append(configs, config)
		for _, hash := range []byte{5, 6} {
			sth := head.STH{TreeSize: 5, Root: tree.Hash[:], Signature: []byte{0, algorithm}, LogID: log.All()[0].CTLogIDs()[0][:]}
			cases = append(cases, string(must.Get(log.OpenSTH(headtest.WithHash(sth, key, hash))).Bytes()))
		}
	}
	valid := len(cases)
	for _, note := range cases {
		cases = append(cases, strings.Replace(note, "\n5\n", "\n6\n", 1))
	}
	logs := must.Get(head.NewLogs(configs))
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]string](t, js, "heldHeads", map[string]any{"logs": configs, "cases": cases}) {
			if h, err := logs.OpenHeld([]byte(cases[i])); got != string(h.Bytes()) || (err == nil) != (i < valid) {
				t.Errorf("%q: JavaScript gives %q, and Go %q, %v", cases[i], got, h.Bytes(), err)
			}
		}
	})
}

func TestJavaScriptVerifiesEvidenceWithALongIrregularHead(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	long := must.Get(headtest.Logs(signer).WithOutsized().OpenHeld(signer.Sign(head.Tree{N: 5, Hash: head.Hash{1}}, "\t"+strings.Repeat("x", 180_000))))
	_, e := evidence.Judge(long, signer.Head(history.Tree(5)), evidence.Link{})
	argument := map[string]any{"logs": []head.LogConfig{signer.Config()}, "cases": []string{string(must.Get(e.MarshalJSON()))}}
	inEachEngine(t, func(t *testing.T, js engine) {
		if call[[]string](t, js, "evidence", argument)[0] == "" {
			t.Error("the evidence is refused")
		}
	})
}

func TestJavaScriptCanReopenAnIrregularHeadThatItHasStored(t *testing.T) {
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	inEachEngine(t, func(t *testing.T, js engine) {
		for _, extension := range []string{"a\tb", "a\r", "\x00é"} {
			note := signer.Sign(history.Tree(5), extension)
			stored := call[struct{ Head string }](t, js, "stored", map[string]any{"options": options, "note": string(note)}).Head
			reopened := call[[]string](t, js, "heldHeads", map[string]any{"logs": []head.LogConfig{signer.Config()}, "cases": []string{stored}})[0]
			if want := must.Get(headtest.Logs(signer).OpenHeld(note)); stored != string(want.AsHeld()) || reopened != string(want.Bytes()) {
				t.Errorf("%q is stored as %q, which opens as %q", note, stored, reopened)
			}
		}
	})
}
