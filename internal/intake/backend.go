package intake

import (
	"context"
	"net/netip"

	"keelstone.example/treepollen/head"
)

// A Backend is the relay behind the client routes. Its methods are called from
// many goroutines at once.
type Backend interface {
	// Ready reports whether the relay has caught up and may acknowledge heads.
	Ready() bool
	// Logs returns the known logs: the same pointer until the directory changes.
	Logs() *head.Logs
	// Settled reports whether h needs nothing more from this relay. Once true it
	// stays true. It may read the disk, and must cost the same for a pending
	// head as for one never seen.
	Settled(h head.Head) bool
	// Visit counts a hand-in whose valid heads, at least one, are all settled.
	Visit(client netip.Addr, settled int)
	// Admit takes the heads of one hand-in that are not settled, and blocks until
	// they are sealed or ctx ends, for a few seconds at most. It returns one
	// outcome for each, in order. With a ctx that has ended it should still mix them.
	Admit(ctx context.Context, client netip.Addr, fresh []head.Head, settled int) []Outcome
	// Backlog says, before each Admit, how many heads still wait for their checks.
	Backlog(heads int)
	// Pollen returns the common heads: the same pointer until they change.
	Pollen() *Pollen
	// Prove returns the consistency proof between two trees of a log, from local
	// data alone. It reports false unless from is a prefix of to.
	Prove(log head.LogID, from, to head.Tree) (head.Proof, bool)
}

// An Outcome is the backend's answer for one head.
type Outcome struct {
	// Status is api.Durable, api.Retry, or api.Refused for the log's head rate.
	Status string
	// Common is the checkpoint to hold instead of a refused head.
	Common []byte
	// Proof leads from a refused head to Common.
	Proof head.Proof
}

// Pollen is what every client is handed back: at most one head of each log.
// It is never modified once a Backend has returned it.
type Pollen struct {
	Grains []Grain
}

// A Grain is the common head of one log.
type Grain struct {
	Head head.Head
	// Note is the head as it is served, with the auditors' cosignatures.
	Note []byte
}
