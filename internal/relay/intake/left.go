package intake

import (
	"net"
	"time"
)

// longestProbe bounds the wait for the reset of a client that may have left.
const longestProbe = 500 * time.Millisecond

// crowdedWait is the least that is late. Many cores drain a whole queue sooner, so its length alone says nothing.
const crowdedWait = 100 * time.Millisecond

// answerStart is how every answer begins.
const answerStart = "H"

// A socketState is what the kernel knows of a client. The zero value is one that is still there.
type socketState struct {
	ended     bool // It will send no more, but may still listen.
	reset     bool
	roundTrip time.Duration
	silent    time.Duration // since its last bytes came
	// crowded is set if it was accepted from a queue that was nearly full. A full one drops connections unread.
	crowded bool
}

// isLate reports whether more connections come than the relay can serve.
func (s socketState) isLate() bool {
	return s.silent > 2*maxRound || s.crowded && s.silent > crowdedWait
}

// A kernelSocket is a connection on a system that tells more of it than package net does.
type kernelSocket interface {
	state() socketState
	hasQueued() bool
	// holdTheEnd keeps the end of what is written until the stream is closed, so that one packet carries both.
	holdTheEnd()
}

func stateOf(stream net.Conn) socketState {
	if s, ok := stream.(kernelSocket); ok {
		return s.state()
	}
	return socketState{}
}

// hasQueued reports whether a connection is known to have waited behind others. Only then is its state worth a system call.
func hasQueued(stream net.Conn) bool {
	s, ok := stream.(kernelSocket)
	return ok && s.hasQueued()
}

func (c *conn) state() socketState { return stateOf(c.Conn) }

// hasLeft reports whether the client gave up while its first request waited in the kernel. One that
// has only closed its sending half looks the same, until the first byte of its answer brings no reset.
func (c *conn) hasLeft() bool {
	s := c.state()
	if !s.ended || s.reset {
		return s.reset
	}
	var err error
	if c.sentAhead, err = c.Conn.Write([]byte(answerStart)); err != nil || c.state().reset {
		return true
	}
	time.Sleep(min(2*s.roundTrip, longestProbe))
	return c.state().reset
}

// Write leaves out what hasLeft has sent.
func (c *conn) Write(p []byte) (int, error) {
	if c.sentAhead == 0 {
		return c.Conn.Write(p)
	}
	skipped := min(c.sentAhead, len(p))
	c.sentAhead -= skipped
	n, err := c.Conn.Write(p[skipped:])
	return skipped + n, err
}
