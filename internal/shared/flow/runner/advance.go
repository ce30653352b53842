package runner

import (
	"crypto/ed25519"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
)

const (
	// A hop's advance is the heads that one core verifies in advanceTime, up to mostAdvance.
	advanceTime = 250 * time.Millisecond
	mostAdvance = 1024
	// In a large network few of a hop's senders are busy, so no more than this many divide its advance.
	busySenders = 32
	// All relays together start with as much advance at a carrier as this many would, so their backlogs cannot bury it.
	advancedSenders = 100
)

func measureAdvance(env host.Env) int {
	signature, fastest := ed25519.Sign(env.Key, nil), advanceTime
	for range 8 {
		began := time.Now()
		env.Spend(host.Verification)
		ed25519.Verify(env.Key.Public().(ed25519.PublicKey), nil, signature)
		fastest = min(fastest, time.Since(began))
	}
	return int(advanceTime / max(fastest, advanceTime/mostAdvance))
}
