package peer

import (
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
	node   directory.Node
	ctx    context.Context // Ends, with the cause, when the route has failed.
	fail   context.CancelCauseFunc
	queue  chan frame
	dialed chan struct{}

	mu       sync.Mutex
	conn     net.Conn
	pause    time.Duration // How long calls fail at once after a failed dial.
	retryAt  time.Time
	idle     time.Duration // How long the connection may go unused.
	lastCall uint32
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

func (t *TLS) routeTo(node directory.Node) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
	pause := minRedialPause
	if old := t.routes[node.Name]; old != nil {
		old.mu.Lock()
		retryAt := old.retryAt
		old.mu.Unlock()
		switch {
		case old.node.Addr != node.Addr || !old.node.Key.Equal(node.Key):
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
	t.routes[node.Name] = r
	go t.run(r)
	return r
}

func (t *TLS) run(r *route) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeLimit, KeepAlive: -1}, Config: t.pinnedTo(r.node)}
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
	go func() { r.fail(writeFrames(r.ctx, conn, r.queue)) }()
	r.fail(r.readReplies())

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

func (r *route) readReplies() error {
	for {
		f, err := readFrame(r.conn, func(int) error { return nil })
		if err != nil {
			return err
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

func (r *route) call(ctx context.Context, method string, request []byte) ([]byte, error) {
	select {
	case <-r.dialed:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.ctx.Done():
		return nil, context.Cause(r.ctx)
	}
	number, waiter := r.begin(ctx.Value(briefKey{}) != nil)
	queue := r.queue
	for {
		select {
		case queue <- frame{number, kindRequest, method, request}:
			queue = nil
		case f := <-waiter:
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
