// Package intake is a relay's front door: it reads hand-ins from clients,
// verifies the heads, and passes those that are news to a [Backend].
//
// Millions of clients hold the same few heads, so nearly every head takes the
// fast path: its raw bytes are found in a table of settled heads, and the
// answer needs no signature check, disk or network. Only settled heads enter
// that table. A head that is still pending therefore misses it exactly like one
// never seen, and a log that probes relays with a tag learns nothing.
//
// Everything that misses the table waits its turn at one gate, which takes
// client addresses in rotation and says "retry" when the wait would be long.
// That keeps the core free for the fast path, whoever floods the slow one.
//
// A client's address is handed to the Backend and hashed in memory. It is
// never logged, stored or counted in a metric.
package intake
