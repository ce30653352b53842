package clients

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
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
		for _, hash := range []byte{3, 5, 6} {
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

func TestAStoredIrregularHeadOpensUnderTheNextKey(t *testing.T) {
	private, public, _ := note.GenerateKey(rand.Reader, signer.Config().Origin)
	next, first := must.Get(note.NewSigner(private)), signer.Sign(history.Tree(5), "a\tb")
	signature := must.Get(next.Sign(first[:bytes.LastIndex(first, []byte("\n\n"))+1]))
	nextLine := fmt.Sprintf("— %s %s\n", next.Name(), base64.StdEncoding.EncodeToString(append(binary.BigEndian.AppendUint32(nil, next.KeyHash()), signature...)))
	held := must.Get(headtest.Logs(signer).OpenHeld(append(first, nextLine...)))
	for _, keys := range [][]string{{signer.Config().Key, public}, {public}} {
		configs := []head.LogConfig{{Origin: held.Origin(), Key: keys[0], Keys: keys[1:]}}
		h, err := must.Get(head.NewLogs(configs)).OpenHeld(held.AsHeld())
		if err != nil || h.Tree() != held.Tree() {
			t.Fatalf("under %d keys, Go gives %v", len(keys), err)
		}
		inEachEngine(t, func(t *testing.T, js engine) {
			if got := call[[]string](t, js, "heldHeads", map[string]any{"logs": configs, "cases": []string{string(held.AsHeld())}})[0]; got != string(h.Bytes()) {
				t.Errorf("under %d keys, JavaScript gives %q, and Go %q", len(keys), got, h.Bytes())
			}
		})
	}
}

func TestInJavaScriptBytesAfterACTHeadsSignatureHideNoHead(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "ct.example", API: simlog.RFC6962, Size: 42})
	configs := []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), API: head.APIRFC6962}}
	want := must.Get(must.Get(head.NewLogs(configs)).Open(log.Head().Note))
	sth, _ := want.STH()
	header, der := sth.Signature[:2:2], sth.Signature[4:]
	inside := append(bytes.Clone(der), 5, 0)
	inside[1] += 2
	var cases []string
	for _, padded := range [][]byte{append(bytes.Clone(der), 0), inside} {
		sth.Signature = append(binary.BigEndian.AppendUint16(header, uint16(len(padded))), padded...)
		cases = append(cases, string(must.Get(json.Marshal(sth))))
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for _, got := range call[[]struct{ Heads []string }](t, js, "files", map[string]any{"logs": configs, "cases": cases}) {
			if len(got.Heads) != 1 || got.Heads[0] != string(want.Bytes()) {
				t.Errorf("got %q", got.Heads)
			}
		}
	})
}

func TestJavaScriptVerifiesEvidenceWhoseHeadHasSHA224(t *testing.T) {
	const sha224, rsaAlgorithm, ecdsaAlgorithm = 3, 1, 3
	algorithms := map[crypto.Signer]byte{must.Get(rsa.GenerateKey(rand.Reader, 2048)): rsaAlgorithm}
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		algorithms[must.Get(ecdsa.GenerateKey(curve, rand.Reader))] = ecdsaAlgorithm
	}
	var configs []head.LogConfig
	var pieces []string // every other one has a root that was not signed
	root := func(n byte) head.Hash { return head.Hash{n} }
	for key, algorithm := range algorithms {
		config := head.LogConfig{Origin: fmt.Sprint("ct.example/", len(configs)), Key: base64.StdEncoding.EncodeToString(must.Get(x509.MarshalPKIXPublicKey(key.Public())))}
		configs = append(configs, config)
		log := must.Get(head.NewLogs([]head.LogConfig{config})).All()[0]
		side := func(root head.Hash) head.Head {
			sth := head.STH{TreeSize: 5, Root: root[:], Signature: []byte{0, algorithm}}
			return must.Get(log.OpenSTH(must.Get(json.Marshal(headtest.WithHash(sth, key, sha224)))))
		}
		for n := range byte(8) {
			_, e := evidence.Judge(side(root(n)), side(root(n+1)), evidence.Link{})
			piece := string(must.Get(e.MarshalJSON()))
			pieces = append(pieces, piece, strings.ReplaceAll(piece, root(n).String(), root(n+2).String()))
		}
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]string](t, js, "evidence", map[string]any{"logs": configs, "cases": pieces}) {
			if (got != "") != (i%2 == 0) {
				t.Errorf("%s gives %q", pieces[i], got)
			}
		}
	})
}
