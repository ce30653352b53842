// Package quickverify checks Ed25519 and P-256 signatures of heads about twice as fast
// as the standard library, and by the same rule. Those checks are the main cost
// of a busy node. Evidence never rests on it.
package quickverify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"keelstone.example/treepollen/head"
)

// quickLogs bounds the logs that get tables, at 40 or 92 KB for each key.
const quickLogs = 128

// Logs returns the same logs, with this package's checks for those that may sign most often.
func Logs(logs *head.Logs) *head.Logs {
	busiest := slices.SortedStableFunc(slices.Values(logs.All()), func(a, b *head.Log) int { return b.HeadsPerHour - a.HeadsPerHour })
	return logs.WithVerifiersFor(busiest[:min(len(busiest), quickLogs)], Ed25519, P256)
}

// Ed25519 is a head.Ed25519Verifier. Each key gets a table like the base point's.
// It does all its preparation at once: if use did it, the time of a check would tell of earlier ones.
func Ed25519(public ed25519.PublicKey) func(message, sig []byte) bool {
	var key curve.EdwardsPoint
	encoded, err := curve.NewCompressedEdwardsYFromBytes(public)
	if err != nil {
		return nil
	}
	if _, err := key.SetCompressedY(encoded); err != nil {
		return nil
	}
	minusKey := curve.NewEdwardsBasepointTable(key.Neg(&key))
	return func(message, sig []byte) bool {
		if len(sig) != ed25519.SignatureSize {
			return false
		}
		var s, k scalar.Scalar
		if _, err := s.SetCanonicalBytes(sig[32:]); err != nil {
			return false
		}
		challenge := sha512.New()
		challenge.Write(sig[:32])
		challenge.Write(encoded[:])
		challenge.Write(message)
		if _, err := k.SetBytesModOrderWide(challenge.Sum(make([]byte, 0, sha512.Size))); err != nil {
			return false
		}
		// The standard library wants R to be the very encoding of sB - kA.
		var sB, kA curve.EdwardsPoint
		var r curve.CompressedEdwardsY
		r.SetEdwardsPoint(sB.Add(sB.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s), kA.MulBasepoint(minusKey, &k)))
		return bytes.Equal(r[:], sig[:32])
	}
}
