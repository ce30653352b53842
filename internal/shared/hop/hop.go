// Package hop carries heads one step towards their homes, and their receipts one step back.
//
// Every step of the road is the same. A [Sender] offers a part, and an [Inbox] takes what fits
// in its one bounded, fair queue. The reply waits until some of the caller's heads are finished,
// and the caller asks again while any are not. So receipts come back head by head over the
// caller's own connection, and a slow head holds up no other.
//
// A hop promises nothing. The relay that took a head from its client offers it until it has a receipt.
package hop

import (
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// Method is one step of the road.
type Method = peer.Method[Part, Reply]

// The steps.
const (
	Deal   Method = "hop.deal"   // from a relay to its carrier
	Pass   Method = "hop.pass"   // to any relay, the exit
	Submit Method = "hop.submit" // from the exit to an auditor
	Refer  Method = "hop.refer"  // from that auditor to the head's home
)

const (
	// Patience is how long a sender waits for a receipt, and a head in an inbox for its turn.
	Patience = 8 * time.Second
	// maxHold is how long a reply waits for something to say.
	maxHold = 2 * time.Second
	// linger lets receipts that are finished together share a reply.
	linger = 10 * time.Millisecond
	// maxPart and maxReply keep messages well within the transport's bound.
	maxPart, maxReply = 1 << 20, 1 << 20
	maxOffers         = 4096
)

// Part is what one node sends another at a time. An empty one only asks for results.
type Part struct {
	// Note is for the receiver's Options.Note.
	Note   []byte  `cbor:",omitzero"`
	Offers []Offer `cbor:",omitzero"`
	// Probe asks only for Reply.Swamped, at once.
	Probe bool `cbor:",omitzero"`
}

// Offer is a head, and a number by which its sender will know the result.
type Offer struct {
	Token uint64 `cbor:"t"`
	Head  []byte `cbor:"h"`
}

// Reply has results for the caller, from this part or from earlier ones.
type Reply struct {
	Results []Result `cbor:",omitzero"`
	// Swamped means that most peers' heads have lately had no receipt in time.
	Swamped bool `cbor:",omitzero"`
}

// Result ends an offer. Without a receipt, the head was dropped.
type Result struct {
	Token   uint64           `cbor:"t"`
	Receipt *receipt.Receipt `cbor:"r,omitzero"`
	// Interim marks a notice in place of a receipt. The offer stays open.
	Interim bool `cbor:"i,omitzero"`
}
