// Package flow decides how fast heads move along the road. It has no I/O, no clock and no locks:
// its user calls Beat at a steady pace, and sends what that returns.
//
//	backlog ─▶ Source ─▶ Hop ══▶ Hop ══▶ … ══▶ Hop
//	                    own    carrier         home
//
// A link is one ordered stream. [Offers] go up it, numbered from zero, and [Replies] come down
// with results and credit. A hop gives a sender credit for a few beats of the work that it has
// lately done for it. So a slow hop slows those before it, every queue on the road is a few beats
// long, and a backlog stays at its own relay.
//
// No hop gives a head up for its age. Only the [Source] offers one again, within a share of its
// receipts, and the first offer's receipt still counts. Delay therefore makes little work.
//
// Urgent heads take a second road of the same kind, which has its own part of the processor.
package flow

import "errors"

// Offers is what a hop sends to one next hop in a beat.
type Offers[Head any] struct {
	To    string
	Heads []Head
}

// Replies is what a hop sends back to one sender in a beat.
type Replies struct {
	To      string
	Results []Result
	// Limit is how many heads the sender may have offered since the stream began. It never falls.
	Limit uint64
}

// Result ends the offer with that number.
type Result struct {
	Offer uint64 `cbor:"o"`
	// Receipt is nil if none will come. No hop verifies it.
	Receipt []byte `cbor:"r,omitzero"`
	// Interim leaves the offer open. Its Receipt says only that the head has reached its home.
	// Without a Receipt, it says that a hop on the way does not answer.
	Interim bool `cbor:"i,omitzero"`
}

// ErrNoCredit is the error for a sender that has offered more than it may.
var ErrNoCredit = errors.New("the peer offered heads without credit")
