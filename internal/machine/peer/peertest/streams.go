package peertest

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// framesInFlight stands for the buffers of a socket.
	framesInFlight = 16
	// resend is how often a frame tries to cross a partition.
	resend = 200 * time.Millisecond
)

// side is one end of a stream's connection.
type side struct {
	*Endpoint
	peer.PipeEnd
	// arrived is closed once the last frame from this side has arrived, or is lost.
	arrived  chan struct{}
	inFlight chan struct{}
	// broken is set once a frame is lost. No later one arrives.
	broken bool
}

func (e *Endpoint) newSide() *side {
	s := &side{Endpoint: e, arrived: make(chan struct{}), inFlight: make(chan struct{}, framesInFlight)}
	s.Node = e.name
	s.Context, s.HangUp = context.WithCancelCause(e.life)
	close(s.arrived)
	return s
}

// Open implements peer.Network. The Network's Tap sees the messages of both directions.
func (e *Endpoint) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	if e.bans.Banned(to) {
		return nil, peer.ErrBanned
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	target, _ := e.network.reach(e.name, to)
	if target == nil {
		return nil, errDown
	}
	near, far := e.newSide(), target.newSide()
	near.Carry = func(message []byte, arrive func()) { near.carry(far, name, message, arrive) }
	far.Carry = func(message []byte, arrive func()) {
		far.carry(near, name, message, func() {
			e.Peers.Heard(to)
			arrive()
		})
	}
	return peer.Pipe(near.PipeEnd, far.PipeEnd, target.handler, name, func(s *peer.Stream) (peer.Receive, error) {
		if old, ok := e.streams.Swap([2]string{to, name}, s); ok {
			old.(*peer.Stream).Close(nil)
		}
		return accept(s)
	})
}

func (s *side) carry(to *side, name string, message []byte, arrive func()) {
	s.inFlight <- struct{}{}
	earlier, arrived := s.arrived, make(chan struct{})
	s.arrived = arrived
	go func() {
		defer func() { <-s.inFlight; close(arrived) }()
		s.work(name, message)
		left := s.awake() && s.travel()
		to.work(name, message)
		<-earlier
		if s.broken = s.broken || !left || !s.cross(to); s.broken {
			return
		}
		if s.broken = !to.awake() || to.Context.Err() != nil || to.bans.Banned(s.name); s.broken {
			s.HangUp(errDown)
			to.HangUp(errDown)
			return
		}
		if tap := s.network.Tap; tap != nil && message != nil {
			tap(s.name, to.name, name, message)
		}
		arrive()
	}()
}

// cross waits out a short partition, as TCP does.
func (s *side) cross(to *side) bool {
	for range timeout / resend {
		if _, lost := s.network.reach(s.name, to.name); !lost {
			return true
		}
		if !clock.Sleep(s.Context, resend) {
			break
		}
	}
	return false
}
