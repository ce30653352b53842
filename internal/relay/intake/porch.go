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
	// However many come, one is served after so many were turned away for coming late. That leaves
	// about half of the core for serving, since a hand-in of public heads costs only a few resets.
	lateInARow, publicInARow = 15, 4
)

// A porch hangs up on new connections whose hand-ins the desk would turn away, once those are too many
// for words. It takes three system calls and no goroutine. All that it is not sure of goes on to the server.
type porch struct {
	front *front

	mu sync.Mutex
	// restedAt is when all words are back.
	restedAt time.Time

	peeking sync.Mutex // guards the rest
	// inARow counts the connections that were turned away since one was served.
	inARow int
	peeked [smallMessage]byte
	source bytes.Reader
	reader *bufio.Reader
	header fasthttp.RequestHeader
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

// noteWait reports whether a connection is late. Long before that, the reader of turned-away heads gives way, or it would cause more of those.
func (p *porch) noteWait(s socketState) (isLate bool) {
	if d := p.front.desk; d != nil && s.silent > crowdedWait {
		d.late.press()
	}
	return s.isLate()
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
	p.withHandIn(peer, request, func(x *exchange) {
		// A connection that a proxy keeps alive is for many clients.
		isShared := p.front.proxies.Trust(peer) && !p.header.ConnectionClose()
		away = !isShared && p.sheds(x, isLate)
	})
	if away {
		p.noteExcess()
	}
	return away
}

// withHandIn visits the request, if that is one whole small hand-in. It needs p.peeking.
func (p *porch) withHandIn(peer netip.Addr, request []byte, visit func(*exchange)) {
	f, header := p.front, &p.header
	p.source.Reset(request)
	p.reader.Reset(&p.source)
	if header.Read(p.reader) != nil {
		return
	}
	body := request[len(request)-p.reader.Buffered():]
	if !fitsThePorch(header) || header.ContentLength() != len(body) {
		return
	}
	if f.proxies.Trust(peer) {
		peer = f.proxies.Client(peer, header.PeekAll("X-Forwarded-For"))
	}
	x := newExchange(peer, nil, nil)
	defer x.release()
	x.body = append(x.body, body...)
	f.guard(func() { visit(x) })
}

// sheds lets in a conflict always, and public heads if the relay has time for them.
func (p *porch) sheds(x *exchange, isLate func() bool) bool {
	d := p.front.desk
	late, crowded := p.inARow < lateInARow && isLate(), d.checks.isCrowded()
	if !late && !crowded && d.backend.Takes(x.client) {
		return false
	}
	unread := d.skim(x)
	if (!late || p.inARow >= publicInARow) && d.mayServe(x, unread, crowded) {
		return false
	}
	if logs := d.backend.Logs(); slices.ContainsFunc(unread, func(it *item) bool { return d.claimsConflict(logs, it) }) {
		return false
	}
	d.metrics.shed.Add(float64(len(unread)))
	d.readLater(x, unread)
	return true
}

// mayServe reports whether a hand-in is public enough to need neither the road nor a check. Only a short one is looked up without a turn.
func (d *desk) mayServe(x *exchange, unread []*item, crowded bool) bool {
	unknown := 0
	for _, it := range unread {
		if !d.backend.MayRecall(it.raw) {
			unknown++
		}
	}
	return len(unread) == 0 || len(x.items) <= turnHeads && (unknown == 0 || !crowded && x.isMostlyPublic(unknown))
}

// lastLook reads what has come on a connection for which there is no room, so that a fork in it still counts. A nil porch reads nothing.
func (p *porch) lastLook(c *conn) {
	if p == nil || p.front.desk == nil {
		return
	}
	p.peeking.Lock()
	defer p.peeking.Unlock()
	_ = c.SetReadDeadline(time.Now().Add(roomPause))
	n, _ := c.Read(p.peeked[:]) // Too little is no hand-in.
	p.withHandIn(c.peer, p.peeked[:n], func(x *exchange) {
		d := p.front.desk
		unread := d.skim(x)
		for _, it := range unread {
			d.claimsConflict(d.backend.Logs(), it)
		}
		d.readLater(x, unread)
	})
}

// skim splits a hand-in, and returns the heads that are not settled.
func (d *desk) skim(x *exchange) []*item {
	x.split()
	d.lookUp(x.items, d.backend.Logs())
	return x.unread()
}
