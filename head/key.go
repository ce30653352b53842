package head

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// The signature types of c2sp.org/signed-note.
const (
	typeEd25519     = 0x01
	typeECDSA       = 0x02
	typeCosignature = 0x04
	typeRFC6962     = 0x05
)

type keyID [4]byte

// key is one public key of a log or a cosigner.
type key struct {
	name     string
	id       keyID
	kind     byte
	material string
	ctLogID  [32]byte // RFC 6962 keys only
	scheme   scheme
}

func noteKeyID(name string, kind byte, material []byte) keyID {
	sum := sha256.Sum256(slices.Concat([]byte(name), []byte{'\n', kind}, material))
	return keyID(sum[:])
}

// parseLogKey reads a note verifier key, or a DER public key in base64 or PEM.
func parseLogKey(log *Log, text string) (*key, error) {
	if block, _ := pem.Decode([]byte(text)); block != nil {
		if block.Type != "PUBLIC KEY" {
			return nil, errors.New("a PEM key must be a PUBLIC KEY")
		}
		return keyOfDER(log, block.Bytes)
	}
	// Base64 may contain '+', so only decoding tells the two forms apart.
	if der, err := base64.StdEncoding.DecodeString(text); err == nil && len(der) > 0 && der[0] == asn1Sequence {
		return keyOfDER(log, der)
	}
	k, err := parseVerifierKey(text)
	if err == nil && k.kind == typeCosignature {
		return nil, errors.New("this is a witness's cosigning key, not a log's key")
	}
	return k, err
}

// keyOfDER gives a bare key the name and the kind of signature that its log uses.
// Rekor v1's origins are "host - tree ID", which no CT log's can be.
func keyOfDER(log *Log, der []byte) (*key, error) {
	host, _, isShard := strings.Cut(log.Origin, " - ")
	public, _ := x509.ParsePKIXPublicKey(der)
	if public, ok := public.(ed25519.PublicKey); ok {
		return newKey(host, typeEd25519, public)
	}
	if isShard || log.API == APIRekor {
		return newKey(host, typeECDSA, der)
	}
	return newKey(log.Origin, typeRFC6962, der)
}

// parseVerifierKey reads "name+hex ID+base64(type, key)".
func parseVerifierKey(text string) (*key, error) {
	if strings.HasPrefix(text, "PRIVATE+KEY+") {
		return nil, errors.New("this is a private key; give the public verifier key")
	}
	name, rest, _ := strings.Cut(text, "+")
	id, encoded, _ := strings.Cut(rest, "+")
	material, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(material) == 0 || len(id) != 2*len(keyID{}) {
		return nil, errors.New("want a note verifier key (name+id+base64), or a DER public key in base64 or PEM")
	}
	k, err := newKey(name, material[0], material[1:])
	if err == nil && !strings.EqualFold(id, fmt.Sprintf("%x", k.id)) {
		return nil, fmt.Errorf("its ID is %q, but its name and key give %x", id, k.id)
	}
	return k, err
}

func newKey(name string, kind byte, material []byte) (*key, error) {
	if !isPrintable(name) || strings.Contains(name, "+") || strings.ContainsFunc(name, unicode.IsSpace) {
		return nil, fmt.Errorf("%q cannot be a key's name, which must be printable, with no space or '+'", name)
	}
	k := &key{name: name, kind: kind, material: string(material), id: noteKeyID(name, kind, material)}
	var err error
	switch kind {
	case typeEd25519, typeCosignature:
		k.scheme, err = newEd25519(material)
	case typeECDSA:
		sum := sha256.Sum256(material)
		k.id = keyID(sum[:])
		k.scheme, err = parseSPKI(material)
		if err == nil && k.scheme.tlsAlgorithm() != tlsECDSA {
			err = errors.New("a key of type 0x02 must be ECDSA")
		}
	case typeRFC6962:
		k.ctLogID = sha256.Sum256(material)
		k.id = noteKeyID(name, kind, k.ctLogID[:])
		k.scheme, err = parseSPKI(material)
	default:
		err = fmt.Errorf("signature type 0x%02x is not supported", kind)
	}
	return k, err
}

// verify returns the message that sig signs and the canonical spelling of sig.
func (k *key) verify(c checkpoint, sig []byte) (message, canonical []byte, ok bool) {
	if k.kind == typeRFC6962 {
		return k.verifyRFC6962(c, sig)
	}
	canonical, ok = k.scheme.verify(crypto.SHA256, c.text, sig)
	return c.text, canonical, ok
}
