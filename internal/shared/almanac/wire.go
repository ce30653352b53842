package almanac

import (
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
)

// CallLimit allows for a page to be verified and synced.
const CallLimit = 5 * time.Second

// What relays answer.
const (
	// Give brings a page that no contents list yet. The answer says whether the relay has it on its disk now.
	Give peer.Method[Gift, bool] = "almanac.give"
	// Quote gives the part of a page that has a size, or nil if the page is not there.
	Quote peer.Method[Citation, *Excerpt] = "almanac.quote"
	// Get gives a page, or nothing.
	Get peer.Method[Digest, []byte] = "almanac.get"
)

// A Gift is a new page.
type Gift struct {
	Log  head.LogID
	Page []byte
}

// A Citation names a size in a page.
type Citation struct {
	Digest Digest
	Size   int64
}

// TimeFor is how long a page of some length may take from one node to another.
func TimeFor(bytes int) time.Duration {
	const slowestLink = 32 << 10 // bytes a second
	return CallLimit + time.Duration(bytes/slowestLink)*time.Second
}
