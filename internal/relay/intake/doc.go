// Package intake is a relay's front door: it reads hand-ins from clients,
// verifies the heads, and passes them to a [Backend].
//
// desk.decide shows a hand-in's whole way. Nearly all heads are public: they are found by their
// bytes in a [Table] of settled heads or in the almanac, and need no signature check. Both are
// filled from public knowledge, never from a hand-in, so a log that probes relays
// with a tag learns nothing from how soon it is answered.
//
// All costly work waits in a bounded queue that takes client addresses in turn.
// What does not fit gets a quick "retry" or, once even those are too many, a reset.
//
// A client's address is handed to the Backend and hashed in memory. It is
// never logged, stored or counted in a metric.
package intake
