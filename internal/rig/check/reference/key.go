package reference

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
)

// The signature types of c2sp.org/signed-note.
const (
	typeEd25519     = 1
	typeECDSA       = 2
	typeCosignature = 4
	typeRFC6962     = 5
	typeMLDSA       = 6
)

type key struct {
	name   string
	id     [4]byte
	kind   byte
	public crypto.PublicKey
}

func parseKey(origin, text string) (key, error) {
	if spki, err := base64.StdEncoding.DecodeString(text); err == nil {
		if public, err := x509.ParsePKIXPublicKey(spki); err == nil {
			logID := sha256.Sum256(spki)
			id := sha256.Sum256(slices.Concat([]byte(origin), []byte{'\n', typeRFC6962}, logID[:]))
			return key{origin, [4]byte(id[:]), typeRFC6962, public}, nil
		}
	}
	parts := strings.SplitN(text, "+", 3)
	if len(parts) != 3 {
		return key{}, errors.New("neither a note key nor an SPKI")
	}
	id, idErr := hex.DecodeString(parts[1])
	typed, err := base64.StdEncoding.DecodeString(parts[2])
	if idErr != nil || err != nil || len(id) != 4 || len(typed) <= ed25519.PublicKeySize {
		return key{}, errors.New("malformed note key")
	}
	k := key{name: parts[0], id: [4]byte(id), kind: typed[0]}
	switch k.kind {
	case typeEd25519:
		k.public = ed25519.PublicKey(typed[1 : 1+ed25519.PublicKeySize])
	case typeECDSA, typeRFC6962:
		k.public, err = x509.ParsePKIXPublicKey(typed[1:])
	case typeMLDSA:
		if len(typed) != 1+mldsaKeySize {
			return key{}, errors.New("malformed ML-DSA-44 key")
		}
		k.public = newMLDSAKey(typed[1:])
	default:
		err = errors.New("unknown type of note key")
	}
	return k, err
}

// verify returns the message that signature signs, if it is valid for the checkpoint.
func (k key) verify(tree Tree, text string, signature []byte) (message []byte, ok bool) {
	message = []byte(text)
	if k.kind == typeRFC6962 {
		// A timestamp of 8 bytes, two algorithm bytes and a length come first.
		// Extension lines would be unsigned.
		if len(signature) < 12 || int(binary.BigEndian.Uint16(signature[10:])) != len(signature)-12 || strings.Count(text, "\n") != 3 {
			return nil, false
		}
		message = slices.Concat([]byte{0, 1}, signature[:8], binary.BigEndian.AppendUint64(nil, tree.Size), tree.Root[:])
		signature = signature[12:]
	}
	digest := sha256.Sum256(message)
	switch public := k.public.(type) {
	case ed25519.PublicKey:
		ok = ed25519.Verify(public, message, signature)
	case *ecdsa.PublicKey:
		ok = ecdsa.VerifyASN1(public, digest[:], signature)
	case *mldsaKey:
		if len(signature) != 8+mldsaSignatureSize {
			return nil, false
		}
		message = slices.Concat([]byte("subtree/v1\n\x00"), []byte{byte(len(k.name))}, []byte(k.name), signature[:8],
			[]byte{byte(len(tree.Origin))}, []byte(tree.Origin), binary.BigEndian.AppendUint64(make([]byte, 8), tree.Size), tree.Root[:])
		ok = public.verify(message, signature[8:])
	case *rsa.PublicKey:
		ok = rsa.VerifyPKCS1v15(public, crypto.SHA256, digest[:], signature) == nil
	}
	return message, ok
}
