package head

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestACTHeadUnderAListedMLDSAKeyIsNotCalledUnknown(t *testing.T) {
	public, private := mldsa44.NewKeyFromSeed(new([mldsa44.SeedSize]byte))
	listed := append([]byte(mldsaSPKI), public.Bytes()...)
	logs := must.Get(NewLogs([]LogConfig{{Origin: "ct.example/log", Key: base64.StdEncoding.EncodeToString(listed)}}))
	id, root := sha256.Sum256(listed), EmptyRoot()
	sig := make([]byte, mldsa44.SignatureSize)
	must.Do(mldsa44.SignTo(private, slices.Concat([]byte{0, 1}, make([]byte, 16), root[:]), nil, false, sig))
	const schemeMLDSA44 = 0x0904
	header := binary.BigEndian.AppendUint32(nil, schemeMLDSA44<<16|mldsa44.SignatureSize)
	_, err := logs.OpenSTH(STH{Root: root[:], Signature: append(header, sig...), LogID: id[:]})
	if _, refused := errors.AsType[*Refusal](err); !refused || !strings.Contains(err.Error(), "ML-DSA") {
		t.Errorf("the refusal misses the cause: %v", err)
	}
}
