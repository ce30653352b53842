package nodedir

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/safefile"
)

// NewKey makes a random key.
func NewKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// Public is the public half of key.
func Public(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}

// WriteKey makes a PKCS #8 file that only its owner can read. It never
// overwrites one.
func WriteKey(path string, key ed25519.PrivateKey) error {
	return safefile.Create(path, encodeKey(key), 0o600)
}

func encodeKey(key ed25519.PrivateKey) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))})
}

// ReadSecret reads a file, unless its permissions go beyond widest.
func ReadSecret(path string, widest fs.FileMode) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077&^widest != 0 {
		return nil, fmt.Errorf("%s: mode %04o gives others access to this key: run chmod %o on it", path, mode, widest)
	}
	return ReadFile(path)
}

// ReadKey reads a key file, unless others have access to it.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	data, err := ReadSecret(path, 0o600)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(bytes.TrimPrefix(data, []byte("\ufeff"))); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s: not an Ed25519 private key in PEM form", path)
}
