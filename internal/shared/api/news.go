package api

import "time"

// News goes with each list of forks that a client gets, and is the same for every client.
type News struct {
	// AsOf is when an auditor in touch with most of the network knew of no other forked log. It is zero if the node has no such word.
	AsOf time.Time `json:"as_of,omitzero"`
	// Withheld has the logs that are reported for withholding proofs.
	Withheld []Withheld `json:"withheld,omitempty"`
	// Edition is that of the node's directory.
	Edition Edition `json:"edition,omitzero"`
	// Partial is set if all this may be old, because the node is cut off or removed.
	Partial bool `json:"partial,omitempty"`
}

// Withheld is a log that withholds proofs, with the sizes of a few heads that show it.
type Withheld struct {
	Origin string  `json:"origin"`
	Sizes  []int64 `json:"sizes,omitempty"`
}

// Edition names one signed version of the directory.
type Edition struct {
	Serial   uint64 `json:"serial"`
	SignedAt string `json:"signed_at,omitempty"` // in RFC 3339
}
