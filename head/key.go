package head

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"encoding/base64"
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
	typeMLDSA       = 0x06
	typeNamed       = 0xff // A name for the type follows.
)

// rsaTypeName is Rekor v2's.
const rsaTypeName = "PKIX-RSA-PKCS#1v1.5"

type keyID [4]byte

// key is one public key of a log or a cosigner.
type key struct {
	name     string
	id       keyID
	kind     byte
	material string
	ctLogID  [32]byte // RFC 6962 keys only
	scheme   scheme
	isQuick  bool // its scheme may not be the standard library's
}

func (k *key) isCosigner() bool { return k.kind == typeCosignature || k.kind == typeMLDSA }

// signsText is false for a key that signs the tree, but neither its spelling nor any extension line.
func (k *key) signsText() bool { return k.kind != typeRFC6962 && k.kind != typeMLDSA }

func noteKeyID(name string, kind byte, material []byte) keyID {
	sum := sha256.Sum256(slices.Concat([]byte(name), []byte{'\n', kind}, material))
	return keyID(sum[:])
}

// parseLogKey reads a note verifier key, or a bare key, which may sign in one other way too.
func parseLogKey(log *Log, text string) (usual, other *key, err error) {
	bare, err := parseBareKey(text)
	if err != nil {
		return nil, nil, err
	}
	if bare != nil {
		return bare.forLog(log)
	}
	k, err := parseVerifierKey(text)
	// Nearly all keys of this type are witnesses', which must not get to forge a log's forks by a slip.
	if err == nil && k.kind == typeCosignature && !strings.HasPrefix(log.Origin, k.name) {
		return nil, nil, errors.New("this is a witness's cosigning key; a log's own is named after its origin, or the start of it")
	}
	return k, nil, err
}

func spellKey(name string, id keyID, kind byte, material []byte) string {
	return fmt.Sprintf("%s+%x+%s", name, id, base64.StdEncoding.EncodeToString(append([]byte{kind}, material...)))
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
	case typeNamed:
		der, isRSA := bytes.CutPrefix(material, []byte(rsaTypeName))
		if k.scheme, err = parseSPKI(der); !isRSA || err == nil && k.scheme.tlsAlgorithm() != tlsRSA {
			err = unsupported(fmt.Sprintf("the key of type 0xff that starts with %.24q", material))
		}
	case typeMLDSA:
		k.scheme, err = newMLDSA(name, material)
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
	if k.isCosigner() {
		message, ok = k.verifyCosignature(c, sig)
		return message, sig, ok
	}
	canonical, ok = k.scheme.verify(crypto.SHA256, c.text, sig)
	if e, isECDSA := k.scheme.(ecdsaScheme); !ok && isECDSA && e.ownHash() != crypto.SHA256 {
		canonical, ok = e.verify(e.ownHash(), c.text, sig)
	}
	return c.text, canonical, ok
}
