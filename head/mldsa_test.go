package head_test

import (
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

var latticeLog = headtest.NewCosigningLog("log.example", "log.example")

func bareMLDSA(material []byte) string {
	return base64.StdEncoding.EncodeToString(must.Get(asn1.Marshal(struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}{pkix.AlgorithmIdentifier{Algorithm: []int{2, 16, 840, 1, 101, 3, 4, 3, 17}}, asn1.BitString{Bytes: material, BitLength: 8 * len(material)}})))
}

func TestBareMLDSAKeys(t *testing.T) {
	material := must.Get(base64.StdEncoding.DecodeString(strings.SplitN(latticeLog.MLDSAKey, "+", 3)[2]))[1:]
	if got, err := head.VerifierKey(latticeLog.Origin, bareMLDSA(material)); got != latticeLog.MLDSAKey {
		t.Errorf("got %.40q, %v", got, err)
	}
	for cause, config := range map[string]head.LogConfig{
		"not a whole DER":          {Origin: "a", Key: bareMLDSA(material[1:])},
		"anyone can sign":          {Origin: "a", Key: bareMLDSA(make([]byte, len(material)))},
		"name of an ML-DSA-44 key": {Origin: strings.Repeat("a", 256), Key: bareMLDSA(material)},
		"origins of at most 255":   {Origin: strings.Repeat("a", 256), Key: latticeLog.MLDSAKey},
	} {
		if _, err := head.NewLogs([]head.LogConfig{config}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestAnMLDSAHeadIsItsTreeAndItsTime(t *testing.T) {
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: latticeLog.Origin, Key: latticeLog.MLDSAKey}}))
	idAt := func(seconds int64, extensions ...string) head.ID {
		text, _, line := latticeLog.Sign(head.Tree{N: 5}, time.Unix(seconds, 0), extensions...)
		return must.Get(logs.Open([]byte(text + line))).ID()
	}
	if idAt(1) != idAt(1, "unsigned") || idAt(1) == idAt(2) {
		t.Error("the identity must cover what is signed, and no more")
	}
}

func BenchmarkOpenMLDSA(b *testing.B) {
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: latticeLog.Origin, Key: latticeLog.MLDSAKey}}))
	text, _, line := latticeLog.Sign(head.Tree{N: 5}, time.Unix(1, 0))
	for note := []byte(text + line); b.Loop(); {
		must.Get(logs.Open(note))
	}
}
