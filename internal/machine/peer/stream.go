package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Silence is counted in this node's own ticks, so a pause of any length here is only one.
	streamTick  = silenceLimit / silentTicks
	silentTicks = 5
	// The first tick may come just after a message.
	pingTick = 2
	// keepAlive keeps an idle stream's connection open.
	keepAlive = idleLimit / 2
)

// ErrSilent ends a stream whose peer does not answer.
var ErrSilent = errors.New("the peer is silent")

var errNotReady = errors.New("the stream's last message has not left yet")

// Accept takes a new stream, before any message comes.
type Accept func(s *Stream) (Receive, error)

// Receive takes a stream's messages in order. It must not wait, since the peer's calls wait for it.
// It must not keep the bytes, which are reused. An error ends the stream.
type Receive func(message []byte) error

// Decoding makes a Receive for messages from Encode.
func Decoding[Message any](receive func(*Message) error) Receive {
	return func(encoded []byte) error {
		message, err := Parse[Message](encoded)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		return receive(&message)
	}
}

type streamName string

// HandleStream makes accept take the streams of that name.
func (m *Mux) HandleStream(name string, accept Accept) { m.handlers.Store(streamName(name), accept) }

// AcceptStream implements Handler.
func (m *Mux) AcceptStream(s *Stream) (Receive, error) {
	found, _ := m.handlers.Load(streamName(s.name))
	accept, ok := found.(Accept)
	if !ok {
		return nil, fmt.Errorf("%w %q", ErrUnknownMethod, s.name)
	}
	return accept(s)
}

// Stream is one end of a two-way stream of messages. Until it ends, they arrive once each and in order.
// It holds one message to send, and has no goroutine.
type Stream struct {
	streams *streams
	number  uint32
	name    string
	// receive is set once accepted is closed.
	receive  Receive
	accepted <-chan struct{}
	ctx      context.Context
	cancel   context.CancelCauseFunc
	sending  atomic.Bool
	filters  []func([]byte) []byte

	mu    sync.Mutex
	timer *time.Timer
	// ticking is set while the timer runs for a tick, and not for keepAlive.
	ticking bool
	// unheard is set if something was sent since the peer was last heard.
	expecting, unheard bool
	ticks              int
}

// Peer names the authenticated node at the other end.
func (s *Stream) Peer() string { return s.streams.peer }

// Name is the name under which the stream was opened.
func (s *Stream) Name() string { return s.name }

// Filter lets a wrapper of a Network or Handler see, change or hold up each message that this end sends.
// Call it from an Accept.
func (s *Stream) Filter(filter func(message []byte) []byte) { s.filters = append(s.filters, filter) }

// Context ends with the stream, and has the cause.
func (s *Stream) Context() context.Context { return s.ctx }

// Ready reports whether the last message has left.
func (s *Stream) Ready() bool { return !s.sending.Load() && s.ctx.Err() == nil }

// Send never waits. If the stream is not Ready, or the message is too large, the stream ends.
func (s *Stream) Send(message []byte) { s.sendBy(s.ask, message) }

// Reply is Send for a message that the peer need not answer, so it costs no ping.
func (s *Stream) Reply(message []byte) { s.sendBy(s.tell, message) }

func (s *Stream) tell(f frame) {
	if s.ctx.Err() == nil {
		s.streams.out.post(f)
	}
}

func (s *Stream) sendBy(post func(frame), message []byte) {
	switch {
	case len(message) > MaxMessage:
		s.Close(errTooLarge)
	case s.sending.Swap(true):
		s.Close(errNotReady)
	default:
		post(frame{call: s.number, kind: kindMessage, body: message, of: s})
	}
}

// Expect says whether the peer owes a message. Its silence then ends the stream as soon as
// after a Send. A peer that is only slow still answers pings.
func (s *Stream) Expect(owed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.expecting = owed; owed {
		s.startTicking()
	}
}

// Ping asks the peer for a sign of life.
func (s *Stream) Ping() { s.ask(frame{call: s.number, kind: kindPing}) }

// Unheard reports whether the peer has been silent since the last message or ping.
func (s *Stream) Unheard() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unheard
}

// Close ends the stream at both ends. The peer learns the cause as it does a call's error.
func (s *Stream) Close(cause error) {
	if s.end(cause) {
		s.streams.out.post(refusalOf(s.number, kindClose, context.Cause(s.ctx)))
	}
}

func (s *Stream) end(cause error) (wasOpen bool) {
	s.cancel(cause)
	return s.streams.remove(s)
}

// ask sends a frame after which the peer must be heard.
func (s *Stream) ask(f frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.unheard = true
		s.startTicking()
		s.streams.out.post(f)
	}
}

func (s *Stream) startTicking() {
	if !s.ticking {
		s.ticking = true
		s.timer.Reset(streamTick)
	}
}

func (s *Stream) heard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unheard, s.ticks = false, 0
}

func (s *Stream) tick() {
	switch ping, silent := s.count(); {
	case silent:
		s.Close(ErrSilent)
	case ping:
		s.Ping()
	}
}

func (s *Stream) count() (ping, silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ticking || s.ctx.Err() != nil {
		return true, false
	}
	if s.ticking = s.expecting || s.unheard; !s.ticking {
		s.timer.Reset(keepAlive)
		return false, false
	}
	if s.timer.Reset(streamTick); s.streams.deaf.Load() {
		return false, false
	}
	s.ticks++
	return s.ticks == pingTick, s.ticks >= silentTicks
}
