package intake

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	// smallMessage is the memory that a request or an answer may use without
	// asking: the number of connections bounds that.
	smallMessage = 4 << 10
	// maxPooled keeps a rare large message from pinning its buffers.
	maxPooled = 32 << 10
	// itemBytes is about what a head of a hand-in takes beside its own bytes, with its proof.
	itemBytes = 2 << 10

	jsonType = "application/json"
)

// A format is how a head is written in a request.
type format byte

const (
	checkpoints format = iota
	ctJSON
	ctV2JSON
)

// An exchange is one request and its answer, apart from the HTTP server.
type exchange struct {
	client netip.Addr
	from   source
	// suspect is set once the connection has carried a bad head.
	suspect bool
	shed    bool // some head was not read
	// hasLeft is nil if the request cannot have waited long before it was read.
	hasLeft func() bool
	body    []byte
	items   []item
	heads   []head.Head
	// recalled has a query for each item, or is nil if the almanac was not asked.
	recalled []almanac.Query
	lookUps  *fewLookUps

	status      int
	contentType string
	header      http.Header // any more of it
	answer      []byte
	answerHeld  bool
	retryAfter  time.Duration // counts only with 429 and 503

	memory *memory
	holder *holder // nil until the exchange is large
	conn   io.Closer
}

// An item is one head of a hand-in.
type item struct {
	format    format
	conflicts bool // by its own word
	raw       []byte
	sth       *parsedSTH // of a well-formed CT head in JSON
	head      head.Head  // set once it is found valid
	result    api.Result // has no status until it is decided
	isTail    bool       // head is the valid end of raw, and result refuses what comes before it
}

// checkpoint is the head in that form, or nil if it has none.
func (it *item) checkpoint() []byte {
	switch {
	case it.format == checkpoints:
		return it.raw
	case it.sth != nil:
		return it.sth.checkpoint
	}
	return nil
}

// unread returns the items that are neither found valid nor refused.
func (x *exchange) unread() (items []*item) {
	for i := range x.items {
		if it := &x.items[i]; it.head.IsZero() && it.result.Status == "" {
			items = append(items, it)
		}
	}
	return items
}

// isMostlyPublic reports whether a hand-in is worth a whole answer, though so many of its heads get "retry".
func (x *exchange) isMostlyPublic(unknown int) bool { return 2*unknown < len(x.items) }

// An answer's buffer is taken only once there is something to write, so that a hand-in that waits has none.
var (
	exchanges = sync.Pool{New: func() any { return new(exchange) }}
	answers   = sync.Pool{New: func() any { return new([maxPooled]byte) }}
)

func newExchange(client netip.Addr, conn io.Closer, m *memory) *exchange {
	x := exchanges.Get().(*exchange)
	x.client, x.from, x.conn, x.memory = client, visitor.Of(client), conn, m
	return x
}

// begin starts the answer, and returns its empty body.
func (x *exchange) begin(status int, contentType string) []byte {
	x.status, x.contentType, x.header = status, contentType, nil
	if x.answer == nil {
		x.answer = answers.Get().(*[maxPooled]byte)[:0]
	}
	return x.answer[:0]
}

// release ends the exchange, once its answer has been sent.
func (x *exchange) release() {
	if x.holder != nil {
		x.memory.give(x.holder)
	}
	x.releaseAnswer()
	if cap(x.body) <= smallMessage && cap(x.items) <= turnHeads {
		clear(x.items)
		clear(x.heads)
		*x = exchange{body: x.body[:0], items: x.items[:0], heads: x.heads[:0]}
		exchanges.Put(x)
	}
}

func (x *exchange) releaseAnswer() {
	if cap(x.answer) == maxPooled {
		answers.Put((*[maxPooled]byte)(x.answer[:maxPooled]))
	}
	x.answer = nil
}

// hold takes memory until release.
func (x *exchange) hold(bytes int) bool {
	if x.holder == nil {
		x.holder = &holder{from: x.from, conn: x.conn}
	}
	return x.memory.take(x.holder, bytes)
}

// readBody reads the whole request, or sets an error as the answer. Memory is
// taken as bytes arrive, so a declared length alone reserves nothing.
func (x *exchange) readBody(body io.Reader, declared, limit int) bool {
	for {
		if len(x.body) == cap(x.body) && !x.growBody(limit) {
			x.failBusy()
			return false
		}
		n, err := body.Read(x.body[len(x.body):cap(x.body)])
		x.body = x.body[:len(x.body)+n]
		switch {
		case len(x.body) > limit:
			x.failTooLarge(limit)
			return false
		case errors.Is(err, io.EOF) && len(x.body) >= declared:
			return true
		case err != nil:
			x.fail(http.StatusBadRequest, "the body ended early, came too slowly, or has broken chunks")
			return false
		}
	}
}

func (x *exchange) growBody(limit int) bool {
	const firstSize = smallMessage / 2
	size := max(firstSize, 2*cap(x.body))
	if size >= limit {
		size = limit + 1 // one more, to notice a body that is too large
	}
	if size > smallMessage && !x.hold(size-cap(x.body)) {
		return false
	}
	x.body = append(make([]byte, 0, size), x.body...)
	return true
}

// holdAnswer accounts for the answer, which a slow reader can keep in memory.
// If there is no room it sets an error in its place.
func (x *exchange) holdAnswer() {
	if len(x.answer) > smallMessage && !x.answerHeld && !x.hold(cap(x.answer)) {
		x.failBusy()
	}
	x.answerHeld = true
}

// fail answers the whole request with an error.
func (x *exchange) fail(status int, cause string) {
	clear(x.items)
	x.items, x.status, x.contentType, x.header = x.items[:0], status, jsonType, nil
	x.releaseAnswer()
	x.answer = append(appendJSON(nil, api.Error{Error: cause}), '\n')
}

func (x *exchange) failMethod(allowed string) {
	x.fail(http.StatusMethodNotAllowed, "this address takes "+allowed)
	x.header = http.Header{"Allow": {allowed}}
}

func (x *exchange) failTooLarge(limit int) {
	x.fail(http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is larger than %d MiB", limit>>20))
}

func (x *exchange) failFlooding() {
	x.fail(http.StatusTooManyRequests, "too many bad heads have come from this address")
}

func (x *exchange) failBusy() {
	x.fail(http.StatusServiceUnavailable, "the relay has no room for this request now; try later or send less")
}
