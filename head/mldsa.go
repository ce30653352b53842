package head

import (
	"bytes"
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
)

// mldsaSPKI is all that precedes an ML-DSA-44 key in DER.
const mldsaSPKI = "\x30\x82\x05\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x03\x82\x05\x21\x00"

// mldsaTLSScheme is how an ML-DSA-44 signature begins in the encoding of TLS.
const mldsaTLSScheme = "\x09\x04"

// maxMLDSAName bounds a key's name and a log's origin, whose lengths are signed as one byte each.
const maxMLDSAName = 255

// mldsaScheme uses CIRCL, since the standard library of Go 1.26 does not export ML-DSA.
type mldsaScheme struct{ public *mldsa44.PublicKey }

func newMLDSA(name string, material []byte) (scheme, error) {
	if len(name) > maxMLDSAName {
		return nil, fmt.Errorf("the name of an ML-DSA-44 key may have at most %d bytes", maxMLDSAName)
	}
	public := new(mldsa44.PublicKey)
	if public.UnmarshalBinary(material) != nil {
		return nil, fmt.Errorf("an ML-DSA-44 key has %d bytes, not %d", mldsa44.PublicKeySize, len(material))
	}
	if len(bytes.TrimRight(material, "\x00")) <= mldsa44.SeedSize {
		return nil, errors.New("not a usable ML-DSA-44 key: anyone can sign for it")
	}
	return mldsaScheme{public}, nil
}

func (m mldsaScheme) verify(_ crypto.Hash, message, sig []byte) ([]byte, bool) {
	return sig, len(sig) == mldsa44.SignatureSize && mldsa44.Verify(m.public, message, nil, sig)
}

func (mldsaScheme) tlsAlgorithm() byte { return 0 }

func (b bareKey) mldsa() (material []byte, ok bool) { return bytes.CutPrefix(b, []byte(mldsaSPKI)) }

// subtreeMessage is the CosignedSubtree of c2sp.org/tlog-cosignature, for a whole tree.
func subtreeMessage(name string, seconds uint64, origin string, tree fullTree) []byte {
	const start = 0
	b := append(make([]byte, 0, 256), "subtree/v1\n\x00"...)
	b = append(append(b, byte(len(name))), name...)
	b = binary.BigEndian.AppendUint64(b, seconds)
	b = append(append(b, byte(len(origin))), origin...)
	b = binary.BigEndian.AppendUint64(b, start)
	b = binary.BigEndian.AppendUint64(b, tree.size)
	return append(b, tree.root[:]...)
}
