package runner

import (
	"crypto/sha256"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// StreamName names the streams of the road.
const StreamName = "road"

// Frame is all that a link carries one way in a beat.
type Frame struct {
	Urgent   Parts `cbor:",omitzero"`
	Ordinary Parts `cbor:",omitzero"`
}

// Parts are named for the stage at the link's upper end.
type Parts struct {
	Carrier Part `cbor:",omitzero"`
	Entry   Part `cbor:",omitzero"`
	Home    Part `cbor:",omitzero"`
}

// Part has offers and a need on the way up, and the rest on the way down.
type Part struct {
	Offers  []*Offer      `cbor:",omitzero"`
	Need    uint32        `cbor:",omitzero"`
	Results []flow.Result `cbor:",omitzero"`
	Limit   uint64        `cbor:",omitzero"`
}

func (f *Frame) part(road int, stage Stage) *Part {
	p := [roads]*Parts{urgent: &f.Urgent, ordinary: &f.Ordinary}[road]
	return [stages]*Part{Carrier: &p.Carrier, Entry: &p.Entry, Home: &p.Home}[stage]
}

// Each visits all parts.
func (f *Frame) Each(visit func(urgent bool, at Stage, p *Part)) {
	for road, stage := range peerStages {
		visit(road == urgent, stage, f.part(road, stage))
	}
}

// Offer is one try of a head.
type Offer struct {
	Head  []byte `cbor:"h"`
	Nonce Nonce  `cbor:"n"`
	// Detours counts the relays that have stood in for an auditor.
	Detours uint8 `cbor:"d,omitzero"`
	// IsRepeat is set on all of a head's offers but the first.
	IsRepeat bool `cbor:"r,omitzero"`
	// verified is set once this node has checked Head.
	verified head.Head
	// came is when it reached this node.
	came time.Time
	// cameAlone is set if it had its part of a frame to itself. Its result then would gain nothing by waiting for a wave.
	cameAlone bool
	// flight is set if the head is this node's own.
	flight *flight
}

// Nonce is new for each offer, so an earlier receipt is of no use, and no two offers are linked.
type Nonce [16]byte

// Subject is what the receipt for this offer of h names.
func (n Nonce) Subject(h head.Head) head.ID {
	id := receipt.SubjectOf(h)
	data := append(make([]byte, 0, 128), "treepollen offer 1\n"...) // on the stack
	return sha256.Sum256(append(append(data, id[:]...), n[:]...))
}
