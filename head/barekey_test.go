package head_test

import (
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAnUnusableKeyIsRefusedByItsAlgorithm(t *testing.T) {
	keyOf := func(algorithm, curve asn1.ObjectIdentifier) string {
		info := struct {
			Algorithm pkix.AlgorithmIdentifier
			Key       asn1.BitString
		}{pkix.AlgorithmIdentifier{Algorithm: algorithm}, asn1.BitString{Bytes: make([]byte, 32), BitLength: 256}}
		if curve != nil {
			info.Algorithm.Parameters.FullBytes = must.Get(asn1.Marshal(curve))
		}
		return base64.StdEncoding.EncodeToString(must.Get(asn1.Marshal(info)))
	}
	ecdsa := []int{1, 2, 840, 10045, 2, 1}
	for want, key := range map[string]string{
		"ML-DSA-65 is not":     keyOf([]int{2, 16, 840, 1, 101, 3, 4, 3, 18}, nil),
		"Ed448 is not":         keyOf([]int{1, 3, 101, 113}, nil),
		"X25519 is not":        keyOf([]int{1, 3, 101, 110}, nil),
		"secp256k1 is not":     keyOf(ecdsa, []int{1, 3, 132, 0, 10}),
		"algorithm 1.2.3.4 is": keyOf([]int{1, 2, 3, 4}, nil),
		"not a whole DER":      keyOf(ecdsa, []int{1, 2, 840, 10045, 3, 1, 7}),
		"ML-DSA-44":            "a+00000000+Bg==",
		`not "CERTIFICATE"`:    "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----",
	} {
		if _, err := head.NewLogs([]head.LogConfig{{Origin: "a", Key: key}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCarriageReturnsAsLineEnds(t *testing.T) {
	logs, saved := must.Get(head.NewLogs([]head.LogConfig{signer.Config()})), strings.ReplaceAll(good, "\n", "\r")
	opened := 0
	for raw := range head.Split([]byte(saved + saved)) {
		if h, _ := logs.Open(raw); string(h.Bytes()) == good {
			opened++
		}
	}
	if opened != 2 {
		t.Errorf("%d of 2 heads open", opened)
	}
	if _, err := logs.Open([]byte(strings.ReplaceAll(good, "\n", "\r\r\n"))); err == nil || !strings.Contains(err.Error(), "(CR)") {
		t.Errorf("with mixed line ends: %v", err)
	}
}

func FuzzVerifierKey(f *testing.F) {
	f.Add(must.Get(base64.StdEncoding.DecodeString(spki(ctKey))))
	f.Fuzz(func(t *testing.T, der []byte) {
		if key, err := head.VerifierKey("a", base64.StdEncoding.EncodeToString(der)); err == nil {
			if _, err := head.NewLogs([]head.LogConfig{{Origin: "a", Key: key}}); err != nil {
				t.Errorf("%s: %v", key, err)
			}
		}
	})
}
