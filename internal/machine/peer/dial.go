package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	minRedialPause = 50 * time.Millisecond
	maxRedialPause = time.Second
	maxOpenCalls   = 1024
)

// route is one attempt to connect to a peer, and then the connection.
type route struct {
	node    directory.Node
	ctx     context.Context // Ends, with the cause, when the route has failed.
	fail    context.CancelCauseFunc
	queue   chan frame
	dialed  chan struct{}
	streams *streams

	mu       sync.Mutex
	conn     net.Conn
	pause    time.Duration // How long calls fail at once after a failed dial.
	retryAt  time.Time
	idle     time.Duration // How long the connection may go unused.
	lastCall uint32
	steps    int64 // Of large frames, in both directions.
	open     map[uint32]chan frame
}

// Call implements Network.
func (t *TLS) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if len(request) > MaxMessage {
		return nil, errTooLarge
	}
	node, err := t.welcome(to)
	if err != nil {
		return nil, err
	}
	reply, err := t.routeTo(node).call(ctx, method, request)
	if err != nil {
		return nil, fmt.Errorf("%s on %s: %w", method, to, err)
	}
	return reply, nil
}

// Open implements Network.
func (t *TLS) Open(ctx context.Context, to, name string, accept Accept) (*Stream, error) {
	node, err := t.welcome(to)
	if err != nil {
		return nil, err
	}
	r := t.routeTo(node)
	if err := r.awaitDial(ctx); err != nil {
		return nil, fmt.Errorf("%s on %s: %w", name, to, err)
	}
	r.usedByStream()
	return r.streams.start(name, accept)
}

// usedByStream keeps the connection open, but gives the peer no more time for its calls.
func (r *route) usedByStream() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle = idleLimit; len(r.open) == 0 {
		r.setDeadline()
	}
}

func (t *TLS) routeTo(node directory.Node) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
	pause := minRedialPause
	if old := t.routes[node.Name]; old != nil {
		old.mu.Lock()
		retryAt := old.retryAt
		old.mu.Unlock()
		switch {
		case old.node.Addr != node.Addr || !node.HasKey(old.node.Key):
			old.fail(errors.New("the peer's entry has changed"))
		case old.ctx.Err() == nil || time.Now().Before(retryAt):
			return old
		case !retryAt.IsZero():
			pause = min(2*old.pause, maxRedialPause)
		}
	}
	r := &route{
		node: node, pause: pause,
		queue: make(chan frame, 16), dialed: make(chan struct{}), open: map[uint32]chan frame{},
	}
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	r.streams = &streams{ctx: r.ctx, hangUp: r.fail, peer: node.Name, write: writerTo(r.ctx, r.queue)}
	t.routes[node.Name] = r
	go t.run(r)
	return r
}

func (t *TLS) run(r *route) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeLimit, KeepAlive: -1}, Config: t.callerConfig(r.node)}
	if from := t.config.DialFrom; from.IsValid() {
		dialer.NetDialer.LocalAddr = &net.TCPAddr{IP: from.AsSlice()}
	}
	began := time.Now()
	conn, err := dialer.DialContext(r.ctx, "tcp", r.node.Addr)
	if alert := new(net.OpError); errors.As(err, &alert) && alert.Op == "remote error" {
		err = fmt.Errorf("%w: %w", ErrTurnedAway, err)
	} else if secured, ok := conn.(*tls.Conn); ok {
		if err = t.checkProtocol(r.node.Name, secured); err != nil {
			_ = secured.NetConn().Close()
		}
	}
	r.mu.Lock()
	if err != nil {
		r.retryAt = time.Now().Add(r.pause)
		r.mu.Unlock()
		r.fail(err)
		return
	}
	// A node that is slow to connect is slow between its calls too, and would connect again for each.
	r.conn, r.idle = conn, min(max(briefIdleLimit, briefIdleDials*time.Since(began)), silenceLimit)
	r.setDeadline()
	r.mu.Unlock()
	close(r.dialed)

	// Frames show their own ends, so TLS need not announce the close.
	context.AfterFunc(r.ctx, func() { _ = conn.(*tls.Conn).NetConn().Close() })
	go func() { r.fail(writeFrames(r.ctx, conn, r.queue, r.moved)) }()
	r.fail(t.readReplies(r))

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.routes[r.node.Name] == r {
		delete(t.routes, r.node.Name)
	}
}

// setDeadline ends a connection that is silent with calls open, or long unused.
func (r *route) setDeadline() {
	limit := r.idle
	if len(r.open) > 0 {
		limit = silenceLimit
	}
	if err := r.conn.SetReadDeadline(time.Now().Add(limit)); err != nil {
		r.fail(err)
	}
}

func (t *TLS) readReplies(r *route) error {
	for {
		f, err := readFrame(r.conn, func(kind frameKind, size int) error {
			if !kind.ofStream() {
				return nil // This node has asked for it.
			}
			return t.charge(r.ctx, t.shareOf(r.node.Name), r.node, size)
		}, r.moved)
		if err != nil {
			return err
		}
		if r.isProgress(f) {
			r.moved()
			continue
		}
		if f.kind.ofStream() {
			r.streams.take(f)
			r.usedByStream()
			continue
		}
		r.mu.Lock()
		waiter, asked := r.open[f.call]
		delete(r.open, f.call)
		r.setDeadline()
		r.mu.Unlock()
		if !asked {
			return errors.New("a reply to no request")
		}
		waiter <- f
	}
}

// ErrTurnedAway marks a call to a peer that is up and ends the handshake, as it does for a node that its directory lacks.
var ErrTurnedAway = errors.New("the peer turns this node away")

func (r *route) awaitDial(ctx context.Context) error {
	select {
	case <-r.dialed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

func (r *route) call(ctx context.Context, method string, request []byte) ([]byte, error) {
	if err := r.awaitDial(ctx); err != nil {
		return nil, err
	}
	number, waiter := r.begin(ctx.Value(briefKey{}) != nil)
	r.offerProgress(ctx, number)
	queue, taken := r.queue, make(chan struct{})
	for {
		select {
		case queue <- frame{call: number, kind: kindRequest, method: method, body: request, taken: taken}:
			queue = nil
		case f := <-waiter:
			if queue == nil && !r.awaitTaken(ctx, taken) {
				return nil, cmp.Or(ctx.Err(), context.Cause(r.ctx))
			}
			return f.result()
		case <-ctx.Done():
			if queue != nil {
				r.withdraw(number)
			}
			return nil, ctx.Err()
		case <-r.ctx.Done():
			return nil, context.Cause(r.ctx)
		}
	}
}

// awaitTaken reports whether a request's bytes are free. A peer that replies
// before it has read them must not be sent what they hold next.
func (r *route) awaitTaken(ctx context.Context, taken <-chan struct{}) bool {
	select {
	case <-taken:
		return true
	default:
	}
	select {
	case <-taken:
		return true
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	return false
}

func (r *route) begin(brief bool) (uint32, chan frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !brief {
		r.idle = idleLimit
	}
	r.lastCall++
	waiter := make(chan frame, 1)
	r.open[r.lastCall] = waiter
	if len(r.open) == 1 {
		r.setDeadline()
	} else if len(r.open) > maxOpenCalls {
		r.fail(errors.New("too many calls are unanswered"))
	}
	return r.lastCall, waiter
}

// withdraw forgets a call that was never sent.
func (r *route) withdraw(number uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.open, number)
}
