package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxOutbox is far more than a message and a ping for each stream. Only a peer that asks and does not read fills it.
const maxOutbox = 256

var errReplaced = errors.New("a newer stream has replaced this one")

// streams is one end of the streams of one connection, whatever carries its frames.
type streams struct {
	ctx    context.Context
	hangUp func(cause error)
	peer   string
	// write returns once the frame has left, or ctx has ended.
	write func(frame)
	// handler is nil at the end that connected.
	handler Handler
	// deaf is set while this node is not reading the connection, so silence means nothing.
	deaf atomic.Bool

	mu     sync.Mutex
	open   []*Stream
	last   uint32
	outbox []frame
}

// start begins a stream at the end that connected.
func (c *streams) start(name string, accept Accept) (*Stream, error) {
	c.mu.Lock()
	c.last++
	number := c.last
	c.mu.Unlock()
	return c.add(number, name, func(s *Stream) (Receive, error) {
		s.ask(frame{call: number, kind: kindOpen, method: name})
		return accept(s)
	})
}

func (c *streams) add(number uint32, name string, accept Accept) (*Stream, error) {
	if old := c.find(func(s *Stream) bool { return s.name == name }); old != nil {
		old.Close(errReplaced)
	}
	accepted := make(chan struct{})
	defer close(accepted)
	s := &Stream{streams: c, number: number, name: name, accepted: accepted}
	s.ctx, s.cancel = context.WithCancelCause(c.ctx)
	s.mu.Lock()
	s.timer = time.AfterFunc(keepAlive, s.tick)
	s.mu.Unlock()
	context.AfterFunc(s.ctx, func() { s.timer.Stop() })
	c.mu.Lock()
	c.open = append(c.open, s)
	c.mu.Unlock()
	var err error
	if s.receive, err = accept(s); err != nil {
		s.Close(err)
		return nil, err
	}
	return s, nil
}

func (c *streams) find(is func(*Stream) bool) *Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.open, is); i >= 0 {
		return c.open[i]
	}
	return nil
}

func (c *streams) remove(s *Stream) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.Index(c.open, s)
	if i >= 0 {
		c.open = slices.Delete(c.open, i, i+1)
	}
	return i >= 0
}

// take is given the connection's stream frames, one at a time.
func (c *streams) take(f frame) {
	defer f.loan.end()
	c.deaf.Store(true)
	defer c.deaf.Store(false)
	if f.kind == kindOpen {
		if c.handler != nil {
			_, _ = c.add(f.call, f.method, c.handler.AcceptStream) // The peer is told of an error.
		} else {
			c.post(refusalOf(f.call, kindClose, ErrUnknownMethod))
		}
		return
	}
	s := c.find(func(s *Stream) bool { return s.number == f.call })
	if s == nil {
		return // The frame has crossed this end's close.
	}
	if <-s.accepted; s.ctx.Err() != nil {
		return
	}
	switch s.heard(); f.kind {
	case kindMessage:
		if err := s.receive(f.body); err != nil {
			s.Close(err)
		}
	case kindPing:
		c.post(frame{call: f.call, kind: kindPong})
	case kindClose:
		_, cause := f.result()
		s.end(cause)
	}
}

// post never waits.
func (c *streams) post(f frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.outbox) == maxOutbox {
		c.hangUp(errors.New("the peer does not read"))
	} else if c.outbox = append(c.outbox, f); len(c.outbox) == 1 {
		go c.drain(f)
	}
}

// drain leaves each frame in the outbox until it is written, so only one drain runs.
func (c *streams) drain(f frame) {
	for more := true; more; {
		c.send(f)
		c.mu.Lock()
		c.outbox = slices.Delete(c.outbox, 0, 1)
		if more = len(c.outbox) > 0; more {
			f = c.outbox[0]
		}
		c.mu.Unlock()
	}
}

func (c *streams) send(f frame) {
	if f.of != nil {
		defer f.of.sending.Store(false)
		<-f.of.accepted
		for _, filter := range f.of.filters {
			f.body = filter(f.body)
		}
	}
	c.write(f)
}

func (c *streams) hasSentAll() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.outbox) == 0
}
