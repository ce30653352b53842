package simlog

import (
	"encoding/binary"
	"slices"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"keelstone.example/treepollen/internal/machine/must"
)

// mldsaSigner makes the ML-DSA-44 signatures of c2sp.org/tlog-cosignature.
type mldsaSigner struct {
	noteSigner
	origin  string
	private *mldsa44.PrivateKey
}

func newMLDSASigner(config Config, secret [32]byte) *mldsaSigner {
	const noteType = 6
	public, private := mldsa44.NewKeyFromSeed(&secret)
	return &mldsaSigner{noteSigner{name: keyName(config), typedKey: append([]byte{noteType}, public.Bytes()...)}, config.Origin, private}
}

// signatureLine cannot repeat a variant but 0, since the library takes no seeded randomness.
func (s *mldsaSigner) signatureLine(h Head, _ []byte, variant uint64) []byte {
	number := func(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
	counted := func(text string) []byte { return append([]byte{byte(len(text))}, text...) }
	message := slices.Concat([]byte("subtree/v1\n\x00"), counted(s.name), number(h.Time.Unix()), counted(s.origin), number(0), number(h.Size), h.Root[:])
	signature := make([]byte, mldsa44.SignatureSize)
	must.Do(mldsa44.SignTo(s.private, message, nil, variant != 0, signature))
	return signatureLine(s.name, keyID(s.name, s.typedKey), number(h.Time.Unix()), signature)
}
