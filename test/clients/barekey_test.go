package clients

import (
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestBothClientsOpenRekorsHeadsUnderEveryKindOfKey(t *testing.T) {
	var configs []head.LogConfig
	var cases []string
	for name, key := range headtest.RekorKeys() {
		list := func(origin, spelled string) {
			note := key.Checkpoint(origin, history.Tree(5))
			configs, cases = append(configs, head.LogConfig{Origin: origin, Key: spelled}), append(cases, note, strings.ReplaceAll(note, "\n", "\r"))
		}
		bare := base64.StdEncoding.EncodeToString(key.DER())
		list(name, bare)
		list(name+" - 1", bare)
		list(name+"/vkey", must.Get(head.VerifierKey(name+"/vkey", bare)))
		if public, ok := key.Public().(*rsa.PublicKey); ok {
			pkcs1 := x509.MarshalPKCS1PublicKey(public)
			for i, spelled := range []string{base64.StdEncoding.EncodeToString(pkcs1), string(pem.EncodeToMemory(&pem.Block{Type: "RSA PUBLIC KEY", Bytes: pkcs1}))} {
				list(fmt.Sprint("pkcs1 - ", i), spelled)
			}
		}
	}
	logs := must.Get(head.NewLogs(configs))
	var want []string
	for _, note := range cases {
		h, err := logs.Open([]byte(note))
		if want = append(want, string(h.Bytes())); err != nil {
			t.Errorf("%q: %v", note, err)
		}
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]string](t, js, "heads", map[string]any{"logs": configs, "cases": cases}) {
			if got != want[i] {
				t.Errorf("JavaScript gives %q, and Go %q", got, want[i])
			}
		}
	})
}
