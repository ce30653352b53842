package peer

import "context"

// PipeEnd is one end of a connection that has no socket.
type PipeEnd struct {
	Node string
	// Context ends with this end of the connection, which HangUp brings about.
	Context context.Context
	HangUp  context.CancelCauseFunc
	// Carry takes a frame to the other end, and there calls arrive, in order. It may wait for room.
	// message is nil for the stream's own frames.
	Carry func(message []byte, arrive func())
}

// Pipe opens a stream to handler. It serves Networks other than TLS.
func Pipe(from, to PipeEnd, handler Handler, name string, accept Accept) (*Stream, error) {
	near := &streams{ctx: from.Context, peer: to.Node}
	far := &streams{ctx: to.Context, peer: from.Node, handler: handler}
	near.out, far.out = from.outboxTo(far), to.outboxTo(near)
	return near.start(name, accept)
}

func (e PipeEnd) outboxTo(other *streams) *outbox {
	return &outbox{hangUp: e.HangUp, start: startAnew, flush: func() {}, write: func(f frame) {
		var message []byte
		if f.kind == kindMessage {
			message = f.body
		}
		e.Carry(message, func() { other.take(f) })
	}}
}

func startAnew(job func()) { go job() }
