// Package canary makes and reads the heads with which auditors time the clients' way.
//
// A canary is a checkpoint of an empty log that belongs to one auditor and has that auditor's key.
// All have the same tree, so no two conflict. One extension line names the relay that it is for,
// and numbers it.
package canary

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// Kept is how many of one auditor's canaries a relay carries at once.
	Kept = 8
	// DoorTest is the Number of a canary that only tests the relay's URL, and goes no further.
	DoorTest = -1

	ticksApart = 20
	latePauses = 12
	textFormat = "%s\n0\n%s\nfor %s number %d\n"
)

// Pause is the time between two canaries through one relay.
func Pause(d *directory.Directory) time.Duration {
	return min(max(ticksApart*d.Timing().Tick, time.Second), ticksApart*time.Second)
}

// LateAfter leaves an operator time to act within the ten minutes.
func LateAfter(d *directory.Directory) time.Duration { return latePauses * Pause(d) }

// Canary is what its head says.
type Canary struct {
	Auditor, Relay string
	// Number grows with each of an auditor's canaries.
	Number int64
}

// Of reads h, if it is a canary. One that cannot be read is for no relay.
func Of(d *directory.Directory, h head.Head) (Canary, bool) {
	auditor, isCanary := d.CanarySender(h)
	if !isCanary {
		return Canary{}, false
	}
	c := Canary{Auditor: auditor}
	if _, err := fmt.Sscanf(string(h.Text()), textFormat, new(string), new(string), &c.Relay, &c.Number); err != nil {
		return Canary{Auditor: auditor}, true
	}
	return c, true
}

// Sign returns the checkpoint of c. The key is its auditor's.
func (c Canary) Sign(key ed25519.PrivateKey) []byte {
	origin := directory.CanaryOrigin(c.Auditor)
	public, _ := key.Public().(ed25519.PublicKey)
	verifier := must.Get(note.NewVerifier(must.Get(note.NewEd25519VerifierKey(origin, public))))
	return must.Get(note.Sign(&note.Note{Text: fmt.Sprintf(textFormat, origin, head.EmptyRoot(), c.Relay, c.Number)}, signer{verifier, key}))
}

type signer struct {
	note.Verifier
	key ed25519.PrivateKey
}

func (s signer) Sign(text []byte) ([]byte, error) { return ed25519.Sign(s.key, text), nil }
