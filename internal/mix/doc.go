// Package mix decides when a pending head may leave its relay, and by which
// road it reaches a feed.
//
// When: a head waits for a crowd. That is 50 distinct clients at this relay,
// or a pooled crowd: since the head came, enough of the relay's senders (its
// predecessors on the ring) have each had a crowd of their own. "Enough" is
// more than a few liars can supply, so one of those crowds was real. With no
// crowd the head waits for ever.
//
// By which road: an auditor sees who published a head and when, so neither may
// point back to the relay that took it.
//
//	own crowd:    relay ── Deal ──▶ carrier ── Pass ──▶ any relay ──▶ feed
//	pooled crowd:                   relay ──── Pass ──▶ any relay ──▶ feed
//
// The publisher is drawn from the whole network, so it says nothing. A head
// released by a pooled crowd leaves among those that the relay carries for its
// senders. Each head is also held for a random while that follows the traffic.
// If it does not turn up on the feeds, its relay passes it to two
// publishers at once, and in the end publishes it itself.
//
// Core is the whole protocol, with no clock and no I/O. Mix drives it.
package mix
