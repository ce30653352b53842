package backlog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"

	"keelstone.example/treepollen/internal/machine/must"
)

// seals encrypt what a relay keeps over a restart. The present key's comes first.
type seals []cipher.AEAD

// sealsOf passes over a key that is nil.
func sealsOf(purpose string, keys ...ed25519.PrivateKey) (all seals) {
	for _, key := range keys {
		if key != nil {
			secret := must.Get(hkdf.Key(sha256.New, key.Seed(), nil, purpose, sha256.Size))
			all = append(all, must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(secret)))))
		}
	}
	return all
}

func (s seals) seal(plain []byte) []byte { return s[0].Seal(nil, nil, plain, nil) }

// open returns nil if no key fits.
func (s seals) open(sealed []byte) []byte {
	for _, seal := range s {
		if plain, err := seal.Open(nil, nil, sealed, nil); err == nil {
			return plain
		}
	}
	return nil
}
