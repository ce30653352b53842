package simlog

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"keelstone.example/treepollen/internal/machine/must"
)

type signer interface {
	publicKey() string
	// signatureLine signs h, whose checkpoint is text. Variant 0 is deterministic.
	signatureLine(h Head, text []byte, variant uint64) []byte
}

func newSigner(config Config) signer {
	secret := derive("key", config.KeyOf, config.Seed)
	if config.API == MLDSA {
		return newMLDSASigner(config, secret)
	}
	if config.API == RFC6962 || config.API == StaticCT || config.API == Rekor {
		secret[0] &= 0x7f // below the order of the curve
		key := must.Get(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]))
		signer := ctSigner{config.Origin, key, must.Get(x509.MarshalPKIXPublicKey(key.Public()))}
		if config.API == Rekor {
			signer.name, _, _ = strings.Cut(config.KeyOf, " - ")
			return &rekorSigner{signer}
		}
		return &signer
	}
	key := ed25519.NewKeyFromSeed(secret[:])
	return &noteSigner{keyName(config), key, slices.Concat([]byte{1}, key[ed25519.SeedSize:])}
}

// keyName is the origin without the characters that key names may not hold.
func keyName(config Config) string {
	return strings.NewReplacer(" ", "-", "+", "-").Replace(config.KeyOf)
}

func keyID(name string, typedKey []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte(name+"\n"), typedKey))
	return sum[:4]
}

func entropy(variant uint64) io.Reader {
	if variant == 0 {
		return nil
	}
	return rand.NewChaCha8(derive("signature", "", variant))
}

// noteSigner makes c2sp.org/signed-note signatures.
type noteSigner struct {
	name     string
	key      ed25519.PrivateKey
	typedKey []byte
}

func (s *noteSigner) publicKey() string {
	return fmt.Sprintf("%s+%x+%s", s.name, keyID(s.name, s.typedKey), base64.StdEncoding.EncodeToString(s.typedKey))
}

func (s *noteSigner) signatureLine(_ Head, text []byte, variant uint64) []byte {
	signature := must.Get(s.key.Sign(entropy(variant), text, &ed25519.Options{AddedRandomness: variant != 0}))
	return signatureLine(s.name, keyID(s.name, s.typedKey), signature)
}

// ctSigner makes RFC 6962 signatures, in the form of c2sp.org/static-ct-api.
type ctSigner struct {
	name string
	key  *ecdsa.PrivateKey
	spki []byte
}

func (s *ctSigner) publicKey() string { return base64.StdEncoding.EncodeToString(s.spki) }

func (s *ctSigner) signatureLine(h Head, _ []byte, variant uint64) []byte {
	const v1, treeHash, hashSHA256, signatureECDSA, noteTypeCT = 0, 1, 4, 3, 5
	timestamp := binary.BigEndian.AppendUint64(nil, uint64(h.Time.UnixMilli()))
	size := binary.BigEndian.AppendUint64(nil, uint64(h.Size))
	digest := sha256.Sum256(slices.Concat([]byte{v1, treeHash}, timestamp, size, h.Root[:]))
	signature := must.Get(s.key.Sign(entropy(variant), digest[:], crypto.SHA256))
	header := binary.BigEndian.AppendUint16([]byte{hashSHA256, signatureECDSA}, uint16(len(signature)))
	logID := sha256.Sum256(s.spki)
	return signatureLine(s.name, keyID(s.name, append([]byte{noteTypeCT}, logID[:]...)), timestamp, header, signature)
}

// rekorSigner makes ECDSA note signatures. Like Rekor, it publishes a bare DER key.
type rekorSigner struct{ ctSigner }

func (s *rekorSigner) signatureLine(_ Head, text []byte, variant uint64) []byte {
	digest, id := sha256.Sum256(text), sha256.Sum256(s.spki)
	return signatureLine(s.name, id[:4], must.Get(s.key.Sign(entropy(variant), digest[:], crypto.SHA256)))
}

// STH is an RFC 6962 signed tree head, with the two fields that gossip adds.
type STH struct {
	Version   int    `json:"sth_version"`
	LogID     []byte `json:"log_id,omitempty"`
	Size      int64  `json:"tree_size"`
	Timestamp int64  `json:"timestamp"`
	Root      []byte `json:"sha256_root_hash"`
	Signature []byte `json:"tree_head_signature"`
}

// STH returns h, a head of this log, in its JSON form. The log must be a CT log.
func (l *Log) STH(h Head) STH {
	const keyIDAndTimestamp = 4 + 8
	_, signatures, _ := strings.Cut(string(h.Note), "\n\n")
	signature := must.Get(base64.StdEncoding.DecodeString(strings.Fields(signatures)[2]))
	logID := sha256.Sum256(must.Get(base64.StdEncoding.DecodeString(l.Key())))
	return STH{LogID: logID[:], Size: h.Size, Timestamp: h.Time.UnixMilli(), Root: h.Root[:], Signature: signature[keyIDAndTimestamp:]}
}
