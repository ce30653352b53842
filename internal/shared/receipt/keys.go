package receipt

import (
	"crypto/ed25519"
	"sync"

	"keelstone.example/treepollen/internal/machine/quickverify"
)

const (
	// A key gets its table after usesForTable checks, which take about as long as making it.
	usesForTable = 32
	mostKeys     = 256
)

// keys checks signatures, and faster for the keys that sign many. The zero value is ready.
type keys struct {
	mu    sync.Mutex
	known map[[ed25519.PublicKeySize]byte]usedKey
}

type usedKey struct {
	uses  int
	quick func(message, signature []byte) bool
}

func (k *keys) verify(public [ed25519.PublicKeySize]byte, message, signature []byte) bool {
	if quick := k.use(public); quick != nil {
		return quick(message, signature)
	}
	return ed25519.Verify(public[:], message, signature)
}

func (k *keys) use(public [ed25519.PublicKeySize]byte) func(message, signature []byte) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.known == nil || len(k.known) > mostKeys {
		k.known = map[[ed25519.PublicKeySize]byte]usedKey{}
	}
	key := k.known[public]
	if key.uses++; key.uses == usesForTable {
		key.quick = quickverify.Ed25519(public[:])
	}
	k.known[public] = key
	return key.quick
}
