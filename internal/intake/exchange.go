package intake

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/visitor"
)

const (
	// smallMessage is the memory that a request or an answer may use without
	// asking: the number of connections bounds that.
	smallMessage = 4 << 10
	// messageMemory bounds all larger requests and answers together.
	messageMemory = 24 << 20
	// maxPooled keeps a rare large message from pinning its buffers.
	maxPooled = 32 << 10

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
	body    []byte
	items   []item

	status      int
	contentType string
	header      http.Header // any more of it
	answer      []byte

	memory *quota
	held   int // of memory
}

// An item is one head of a hand-in. Its result has no status until it is decided.
type item struct {
	format   format
	raw      []byte
	spelling spelling
	opening  head.Opening
	logTree  // set if valid
	valid    bool
	settled  bool
	fresh    head.Head // set if valid and not settled
	result   api.Result
	proof    []byte // to the pollen, in JSON
}

func (it *item) isFresh() bool { return it.valid && !it.settled }

func (x *exchange) freshItems() (count int) {
	for i := range x.items {
		if x.items[i].isFresh() {
			count++
		}
	}
	return count
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func newExchange(client netip.Addr, memory *quota) *exchange {
	x := exchanges.Get().(*exchange)
	x.client, x.from, x.memory = client, visitor.Of(client), memory
	return x
}

// release ends the exchange, once its answer has been sent.
func (x *exchange) release() {
	if x.held > 0 {
		x.memory.give(x.from, x.held)
	}
	const maxPooledItems = 16
	if cap(x.body) > smallMessage || cap(x.answer) > maxPooled || cap(x.items) > maxPooledItems {
		return
	}
	clear(x.items)
	*x = exchange{body: x.body[:0], items: x.items[:0], answer: x.answer[:0]}
	exchanges.Put(x)
}

// hold takes memory until release.
func (x *exchange) hold(bytes int) bool {
	if !x.memory.take(x.from, bytes) {
		return false
	}
	x.held += bytes
	return true
}

// readBody reads the whole request, or sets an error as the answer. Memory is
// taken as bytes arrive, so a declared length alone reserves nothing.
func (x *exchange) readBody(body io.Reader) bool {
	for {
		if len(x.body) == cap(x.body) && !x.growBody() {
			x.failBusy()
			return false
		}
		n, err := body.Read(x.body[len(x.body):cap(x.body)])
		x.body = x.body[:len(x.body)+n]
		switch {
		case len(x.body) > api.MaxBody:
			x.failTooLarge()
			return false
		case errors.Is(err, io.EOF):
			return true
		case err != nil:
			x.failBrokenBody()
			return false
		}
	}
}

func (x *exchange) growBody() bool {
	const firstSize = smallMessage / 2
	size := max(firstSize, 2*cap(x.body))
	if size >= api.MaxBody {
		size = api.MaxBody + 1 // one more, to notice a body that is too large
	}
	if size > smallMessage && !x.hold(size-cap(x.body)) {
		return false
	}
	x.body = append(make([]byte, 0, size), x.body...)
	return true
}

// holdAnswer accounts for a large answer, which a slow reader can keep in
// memory. If there is no room it sets an error in its place.
func (x *exchange) holdAnswer() {
	if len(x.answer) > smallMessage && !x.hold(cap(x.answer)) {
		x.answer = nil
		x.failBusy()
	}
}

func (x *exchange) dropItems() {
	clear(x.items)
	x.items = x.items[:0]
}

// fail answers the whole request with an error.
func (x *exchange) fail(status int, cause string) {
	x.dropItems()
	x.status, x.contentType, x.header = status, jsonType, nil
	x.answer = append(appendJSON(x.answer[:0], api.Error{Error: cause}), '\n')
}

func (x *exchange) failMethod(allowed string) {
	x.fail(http.StatusMethodNotAllowed, "this address takes "+allowed)
	x.header = http.Header{"Allow": {allowed}}
}

func (x *exchange) failTooLarge() {
	x.fail(http.StatusRequestEntityTooLarge, "the body is larger than 1 MiB")
}

func (x *exchange) failBrokenBody() {
	x.fail(http.StatusBadRequest, "the body ended early, came too slowly, or has broken chunks")
}

func (x *exchange) failFlooding() {
	x.fail(http.StatusTooManyRequests, "too many bad heads have come from this address")
}

func (x *exchange) failBusy() {
	x.fail(http.StatusServiceUnavailable, "too many large requests at once; try later or send less")
}

// appendJSON encodes one of the API's own types, which cannot fail.
func appendJSON(b []byte, value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append(b, encoded...)
}
