package intake

import (
	"bufio"
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/shared/api"
)

// To say "retry" costs a tenth of a hand-in, so at ten times its capacity a relay would do nothing
// else. It says so wordsAtOnce times, and then once in each wordsInterval.
const (
	wordsAtOnce   = 512
	wordsInterval = 50 * time.Millisecond
)

// A porch hangs up on new connections whose hand-ins the desk would turn away, once those are too many
// for words. It takes three system calls and no goroutine. All that it is not sure of goes on to the server.
type porch struct {
	front *front

	mu sync.Mutex
	// restedAt is when all words are back.
	restedAt time.Time

	peeking sync.Mutex // guards the rest
	peeked  [smallMessage]byte
	source  bytes.Reader
	reader  *bufio.Reader
	header  fasthttp.RequestHeader
}

func newPorch(f *front) *porch {
	return &porch{front: f, reader: bufio.NewReaderSize(nil, smallMessage)}
}

// fitsThePorch reports whether a request is of the kind that a porch can turn away. No other
// kind may open it: the porch would let that flood pass, and hang up on the honest clients.
func fitsThePorch(header *fasthttp.RequestHeader) bool {
	path, _, _ := bytes.Cut(header.RequestURI(), []byte("?"))
	return header.IsPost() && string(path) == api.PollinatePath && 0 < header.ContentLength() && header.ContentLength() < smallMessage
}

// noteExcess counts a hand-in that was turned away, or that waited too long to be accepted.
func (p *porch) noteExcess() {
	p.mu.Lock()
	defer p.mu.Unlock()
	owed := min(max(0, time.Until(p.restedAt)), wordsAtOnce*wordsInterval+time.Second)
	p.restedAt = time.Now().Add(owed + wordsInterval)
}

// isOpen is false for a nil porch.
func (p *porch) isOpen() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Until(p.restedAt) > wordsAtOnce*wordsInterval
}

// turnsAway reports whether a connection that begins with these bytes is done with.
func (p *porch) turnsAway(peer netip.Addr, request []byte, isLate func() bool) (away bool) {
	f, header := p.front, &p.header
	p.source.Reset(request)
	p.reader.Reset(&p.source)
	if header.Read(p.reader) != nil {
		return false
	}
	body, isProxy := request[len(request)-p.reader.Buffered():], f.proxies.Trust(peer)
	// A connection that a proxy keeps alive is for many clients.
	if !fitsThePorch(header) || header.ContentLength() != len(body) || isProxy && !header.ConnectionClose() {
		return false
	}
	if isProxy {
		peer = f.proxies.Client(peer, header.PeekAll("X-Forwarded-For"))
	}
	x := newExchange(peer, nil, nil)
	defer x.release()
	x.body = append(x.body, body...)
	f.guard(func() { away = p.sheds(x, isLate) })
	if away {
		p.noteExcess()
	}
	return away
}

func (p *porch) sheds(x *exchange, isLate func() bool) bool {
	d := p.front.desk
	hasRoom := d.backend.Takes(x.client)
	if hasRoom && !d.checks.isCrowded() && !isLate() {
		return false
	}
	logs := d.backend.Logs()
	x.split()
	d.lookUp(x, logs)
	unread := x.unread()
	if len(unread) == 0 || slices.ContainsFunc(unread, func(it *item) bool { return d.claimsConflict(logs, it) }) {
		return false
	}
	// Heads in the almanac need neither the road nor a check.
	if len(x.items) <= turnHeads && !slices.ContainsFunc(unread, func(it *item) bool { return !d.backend.MayRecall(it.raw) }) && !isLate() {
		return false
	}
	d.metrics.shed.Add(float64(len(unread)))
	d.readLater(x, unread, hasRoom)
	return true
}
