// Package quickverify checks the Ed25519 signatures of heads about twice as fast
// as the standard library, and by the same rule. Those checks are the main cost
// of a busy node. Evidence never rests on it.
package quickverify

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var standardRule = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// Ed25519 is a head.Ed25519Verifier. It does all its preparation at once: if use
// did it, the time of a check would tell of earlier ones.
func Ed25519(public ed25519.PublicKey) func(message, sig []byte) bool {
	key, err := voi.NewExpandedPublicKey(voi.PublicKey(public))
	if err != nil {
		return nil
	}
	return func(message, sig []byte) bool { return voi.VerifyExpandedWithOptions(key, message, sig, standardRule) }
}
