package peer

import (
	"bufio"
	"errors"
	"net"
	"slices"
	"sync"
)

// maxOfStreams is far more than a message and a ping for each stream. Only a peer that asks and does not read leaves so many waiting.
// Shares bound the frames of calls.
const maxOfStreams = 256

// outbox has the frames that wait for one connection. Those that gather before a goroutine gets to them leave in one write.
type outbox struct {
	// write may keep a copy of the frame back until flush. Both may wait for room, and fail only by hanging up.
	write  func(frame)
	flush  func()
	hangUp func(cause error)
	start  func(job func())

	mu        sync.Mutex
	frames    []frame
	ofStreams int
	draining  bool
}

// writers each hold one TLS record. They are shared, since most connections are quiet or brief.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, stepSize) }}

// newOutbox writes to a connection, and calls moved as stepWriter does.
func newOutbox(conn net.Conn, moved func(), hangUp func(error), start func(func())) *outbox {
	steps := &stepWriter{conn: conn, moved: moved}
	var w *bufio.Writer
	write := func(f frame) {
		if w == nil {
			w, _ = writers.Get().(*bufio.Writer)
			w.Reset(steps)
		}
		if err := f.writeTo(w); err != nil {
			hangUp(err)
			return
		}
		f.count()
	}
	flush := func() {
		if w == nil {
			return
		}
		if err := w.Flush(); err != nil {
			hangUp(err)
		}
		w.Reset(nil)
		writers.Put(w)
		w = nil
	}
	return &outbox{write: write, flush: flush, hangUp: hangUp, start: start}
}

// post never waits.
func (o *outbox) post(f frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if f.kind.ofStream() {
		if o.ofStreams == maxOfStreams {
			o.hangUp(errors.New("the peer does not read"))
			return
		}
		o.ofStreams++
	}
	o.frames = append(o.frames, f)
	if !o.draining {
		o.draining = true
		o.start(o.drain)
	}
}

// withdraw takes a call's request back, unless it has begun to leave.
func (o *outbox) withdraw(call uint32) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := len(o.frames)
	o.frames = slices.DeleteFunc(o.frames, func(f frame) bool { return f.kind == kindRequest && f.call == call })
	return len(o.frames) < before
}

func (o *outbox) isEmpty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.draining
}

func (o *outbox) drain() {
	o.mu.Lock()
	for len(o.frames) > 0 {
		f := o.frames[0]
		o.frames = slices.Delete(o.frames, 0, 1)
		if f.kind.ofStream() {
			o.ofStreams--
		}
		o.mu.Unlock()
		o.send(f)
		o.mu.Lock()
		if len(o.frames) == 0 {
			o.mu.Unlock()
			o.flush()
			o.mu.Lock()
		}
	}
	o.draining = false
	o.mu.Unlock()
}

func (o *outbox) send(f frame) {
	if f.of != nil {
		defer f.of.sending.Store(false)
		<-f.of.accepted
		for _, filter := range f.of.filters {
			f.body = filter(f.body)
		}
	}
	o.write(f)
	if f.taken != nil {
		f.taken()
	}
}
