package runner

import (
	"crypto/sha256"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const streamName = "road"

// frame is all that a link carries one way in a beat.
type frame struct {
	Urgent   parts `cbor:",omitzero"`
	Ordinary parts `cbor:",omitzero"`
}

// parts are named for the stage at the link's upper end.
type parts struct {
	Carrier part `cbor:",omitzero"`
	Exit    part `cbor:",omitzero"`
	Entry   part `cbor:",omitzero"`
	Home    part `cbor:",omitzero"`
}

// part has offers on the way up, and the rest on the way down.
type part struct {
	Offers  []*offer      `cbor:",omitzero"`
	Results []flow.Result `cbor:",omitzero"`
	Limit   uint64        `cbor:",omitzero"`
}

func (f *frame) part(road int, stage Stage) *part {
	p := [roads]*parts{urgent: &f.Urgent, ordinary: &f.Ordinary}[road]
	return [stages]*part{Carrier: &p.Carrier, Exit: &p.Exit, Entry: &p.Entry, Home: &p.Home}[stage]
}

type offer struct {
	Head  []byte `cbor:"h"`
	Nonce nonce  `cbor:"n"`
	// verified is set once this node has checked Head.
	verified head.Head
}

// nonce is new for each offer, so an earlier receipt is of no use, and no two offers are linked.
type nonce [16]byte

// subject is what the receipt for this offer of h names.
func (n nonce) subject(h head.Head) head.ID {
	id := receipt.SubjectOf(h)
	return sha256.Sum256(slices.Concat([]byte("treepollen offer 1\n"), id[:], n[:]))
}
