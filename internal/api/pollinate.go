package api

import "golang.org/x/mod/sumdb/tlog"

// A relay's routes for clients.
const (
	PollinatePath = "/v1/pollinate"
	PollenPath    = "/v1/pollen"
)

// The limits of one hand-in.
const (
	MaxHeads = 256
	MaxBody  = 1 << 20
)

// What a relay says about one head.
const (
	Durable = "durable" // the acknowledgement
	Refused = "refused" // final, with a reason
	Retry   = "retry"   // keep it, and try later or elsewhere
)

// Why a relay refuses a head.
const (
	Malformed    = "malformed"
	UnknownKey   = "unknown-key"
	BadSignature = "bad-signature"
	HeadRate     = "head-rate"
)

// Answer is a relay's answer to a hand-in.
type Answer struct {
	Heads  []Result `json:"heads"`            // one for each head, in order
	Pollen []string `json:"pollen,omitempty"` // with ?pollen=1
}

// Result is the answer for one head.
type Result struct {
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Common is the checkpoint to hold instead of one refused for HeadRate.
	Common string `json:"common,omitempty"`
	// Proof leads from the head to Common, or else to its log's pollen.
	// Nil (absent) means "not yet"; empty means that no hashes are needed.
	Proof tlog.TreeProof `json:"proof,omitzero"`
}

// Error is the body of an answer that rejects a whole request.
type Error struct {
	Error string `json:"error"`
}
