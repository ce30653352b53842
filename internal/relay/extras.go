package relay

import (
	"slices"

	"keelstone.example/treepollen/head"
)

const (
	// sharedExtras has room for ordinary evidence, or the pollen, beside every head of a hand-in.
	sharedExtras = 512 << 10
	maxExtras    = 2 << 20
)

// extras bounds the evidence and common heads in one answer, which a log can make a
// thousand times as long as the request. Once the shared room is used, each log still has
// one, so that a log with long heads keeps no client from hearing of another.
type extras struct {
	bytes  int
	served []head.LogID // since the shared room was used
}

// admits reports whether the answer may have one more for a log. The caller adds its bytes.
func (e *extras) admits(log head.LogID) bool {
	if e.bytes < sharedExtras {
		return true
	}
	if e.bytes >= maxExtras || slices.Contains(e.served, log) {
		return false
	}
	e.served = append(e.served, log)
	return true
}
