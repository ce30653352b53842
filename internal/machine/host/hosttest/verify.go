package hosttest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// validSignatures holds digests of some keys, signatures and messages that passed.
var validSignatures [1 << 16]atomic.Pointer[[sha256.Size]byte]

// VerifyOnce is a head.Ed25519Verifier with the standard library's verdicts. It spares the nodes
// of one process from all checking the same head.
func VerifyOnce(public ed25519.PublicKey) func(message, sig []byte) bool {
	return func(message, sig []byte) bool {
		if len(sig) != ed25519.SignatureSize {
			return false
		}
		digest := sha256.Sum256(slices.Concat(public, sig, message))
		slot := &validSignatures[binary.BigEndian.Uint16(digest[:])]
		if known := slot.Load(); known != nil && *known == digest {
			return true
		}
		valid := ed25519.Verify(public, message, sig)
		if valid {
			slot.Store(new(digest))
		}
		return valid
	}
}
