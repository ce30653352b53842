package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var errReplaced = errors.New("a newer stream has replaced this one")

// streams is one end of the streams of one connection, whatever carries its frames.
type streams struct {
	out  *outbox
	ctx  context.Context
	peer string
	// handler is nil at the end that connected.
	handler Handler
	// deaf is set while this node is not reading the connection, so silence means nothing.
	deaf atomic.Bool

	mu   sync.Mutex
	open []*Stream
	last uint32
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
			c.out.post(refusalOf(f.call, kindClose, ErrUnknownMethod))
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
		c.out.post(frame{call: f.call, kind: kindPong})
	case kindClose:
		_, cause := f.result()
		s.end(cause)
	}
}
