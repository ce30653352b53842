package almanac

import (
	"context"
	"crypto/sha256"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// Lease is how long pages count after their holders were last asked to keep them.
	Lease = 30 * time.Minute
	// Term is how long a holder keeps them after that question.
	Term = 2 * Lease
	// CallLimit allows for a page to be verified and synced.
	CallLimit = 5 * time.Second
)

// What relays answer.
const (
	// Keep asks for promises, and has one answer for each page.
	Keep peer.Method[Request, []Answer] = "almanac.keep"
	// Quote gives the part of a page that has a size.
	Quote peer.Method[Citation, Excerpt] = "almanac.quote"
	// Get gives a page.
	Get peer.Method[Digest, []byte] = "almanac.get"
)

// A Request asks a relay to keep some of a log's pages for a Term. The most useful come first.
type Request struct {
	Log head.LogID
	// Renewal is the same in all requests that renew one lease, and zero for new pages.
	Renewal uint64
	Pages   []Wanted
}

// Wanted is a page to keep. It is sent only to a relay that has said Lacking.
type Wanted struct {
	_      struct{} `cbor:",toarray"`
	Digest Digest
	Bytes  int64
	Page   []byte
}

// An Answer is a relay's word on one page.
type Answer uint8

// The answers.
const (
	NoRoom Answer = iota
	Lacking
	Promised
)

// A Citation names a size in a page.
type Citation struct {
	Digest Digest
	Size   int64
}

// Fetch returns a page from the first of some relays that has it, or nil. It tells failed of those that do not answer, or give other bytes.
func Fetch(ctx context.Context, net peer.Caller, digest Digest, relays []string, failed func(name string)) []byte {
	for _, name := range relays {
		call, cancel := context.WithTimeout(peer.Brief(ctx), CallLimit)
		page, err := Get.Call(call, net, name, digest)
		if cancel(); err == nil && sha256.Sum256(page) == digest {
			return page
		} else if err != nil || len(page) > 0 {
			failed(name)
		}
	}
	return nil
}
