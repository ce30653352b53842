// Package mix decides when a client's head may leave its relay, and takes it to an auditor by a
// road that does not show where it came in.
//
//	hand-in ──▶ backlog ── round ──▶ carrier ──▶ home auditor
//	             ◀────────────── receipt ───────────────┘
//
// A head waits in the backlog for a round of the whole network (package round), or, where there are
// none, for its relay's own crowd. It is then offered until a receipt comes back. Across a restart
// the mix keeps only the heads that custody does not.
//
// [Core] says when, and [Roads] which way. They have no clock and no I/O. [Mix] runs them, and package flow sets the pace.
package mix
