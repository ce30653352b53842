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

	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	minRedialPause = 50 * time.Millisecond
	maxRedialPause = time.Second
	maxOpenCalls   = 1024
)

var errTooManyCalls = errors.New("too many calls are unanswered")

// lane names one of the two connections that a node may have with a peer.
type lane struct {
	peer  string
	quick bool
}

// route is one attempt to connect to a peer, and then the connection.
type route struct {
	node   directory.Node
	lane   lane
	ctx    context.Context // Ends, with the cause, when the route has failed.
	fail   context.CancelCauseFunc
	dialed chan struct{}
	// streams, with the outbox, is set once dialed is closed.
	streams *streams
	// window is this node's share at the peer. Calls wait for it here, where they hold up no
	// stream, and where one that is given up costs the peer nothing.
	window *semaphore.Weighted

	mu       sync.Mutex
	conn     net.Conn
	pause    time.Duration // How long calls fail at once after a failed dial.
	retryAt  time.Time
	idle     time.Duration // How long the connection may go unused.
	deadline deadline
	lastCall uint32
	steps    int64 // Of large frames, in both directions.
	open     map[uint32]*openCall
}

// openCall is a call that has no reply yet, though its caller may have given up.
type openCall struct {
	reply chan frame
	// weight is what it has of the window.
	weight int64
}

// Call implements Network.
func (t *TLS) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	via := lane{to, IsQuick(method)}
	if int64(len(request)+callWeight) > via.bytesInHand() {
		return nil, errTooLarge
	}
	node, err := t.welcome(to)
	if err != nil {
		return nil, err
	}
	reply, err := t.routeTo(node, via).call(ctx, method, request)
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
	r := t.routeTo(node, lane{peer: to})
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

func (t *TLS) routeTo(node directory.Node, via lane) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
	pause := minRedialPause
	if old := t.routes[via]; old != nil {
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
		node: node, lane: via, pause: pause, window: semaphore.NewWeighted(via.bytesInHand()),
		dialed: make(chan struct{}), open: map[uint32]*openCall{},
	}
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	t.routes[via] = r
	go t.run(r)
	return r
}

func (t *TLS) connect(r *route) (*tls.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if from := t.config.DialFrom; from.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: from.AsSlice()}
	}
	ctx, cancel := context.WithTimeout(r.ctx, handshakeLimit)
	defer cancel()
	raw, err := dialer.DialContext(ctx, "tcp", r.node.Addr)
	if err != nil {
		return nil, err
	}
	// Frames show their own ends, so TLS need not announce the close.
	context.AfterFunc(r.ctx, func() { _ = raw.Close() })
	conn := tls.Client(rawSocket(raw), t.callerConfig(r.node, r.lane))
	err = conn.HandshakeContext(ctx)
	if alert := new(net.OpError); errors.As(err, &alert) && alert.Op == "remote error" {
		return nil, fmt.Errorf("%w: %w", ErrTurnedAway, err)
	} else if err != nil {
		return nil, err
	}
	return conn, t.checkProtocol(r.node.Name, conn)
}

func (t *TLS) run(r *route) {
	began := time.Now()
	conn, err := t.connect(r)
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
	r.streams = &streams{ctx: r.ctx, peer: r.node.Name, out: newOutbox(conn, r.moved, r.fail, t.senders.start)}
	close(r.dialed)
	r.fail(t.readReplies(r))

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.routes[r.lane] == r {
		delete(t.routes, r.lane)
	}
}

// setDeadline ends a connection that is silent with calls open, or long unused.
func (r *route) setDeadline() {
	limit := r.idle
	if len(r.open) > 0 {
		limit = silenceLimit
	}
	if err := r.deadline.moveTo(time.Now().Add(limit), r.conn.SetReadDeadline); err != nil {
		r.fail(err)
	}
}

func (t *TLS) readReplies(r *route) error {
	for {
		f, err := readFrame(r.conn, func(kind frameKind, size int) error {
			if !kind.ofStream() {
				return nil // This node has asked for it.
			}
			return t.charge(r.ctx, t.shareOf(r.lane), r.node, size)
		}, func() {
			t.Peers.Heard(r.node.Name)
			r.moved()
		})
		if err != nil {
			return err
		}
		t.Peers.Heard(r.node.Name)
		if r.isProgress(f) {
			r.moved()
			continue
		}
		if f.kind.ofStream() {
			r.streams.take(f)
			r.usedByStream()
			continue
		}
		call := r.end(f.call)
		if call == nil {
			return errors.New("a reply to no request")
		}
		r.mu.Lock()
		r.setDeadline()
		r.mu.Unlock()
		call.reply <- f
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
	number, waiter, err := r.begin(ctx.Value(briefKey{}) != nil)
	if err != nil {
		return nil, err
	}
	r.offerProgress(ctx, number)
	if err := r.awaitWindow(ctx, number, int64(len(request)+callWeight)); err != nil {
		r.end(number)
		return nil, err
	}
	Carried(ctx, r.ctx)
	taken := make(chan struct{})
	r.streams.out.post(frame{call: number, kind: kindRequest, method: method, body: request, taken: func() { close(taken) }})
	select {
	case f := <-waiter:
		if !r.awaitTaken(ctx, taken) {
			return nil, cmp.Or(ctx.Err(), context.Cause(r.ctx))
		}
		return f.result()
	case <-ctx.Done():
		if r.streams.out.withdraw(number) {
			r.end(number)
		}
		return nil, ctx.Err()
	case <-r.ctx.Done():
		return nil, context.Cause(r.ctx)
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

func (r *route) begin(brief bool) (uint32, chan frame, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.open) >= maxOpenCalls {
		return 0, nil, errTooManyCalls
	}
	if !brief {
		r.idle = idleLimit
	}
	r.lastCall++
	call := &openCall{reply: make(chan frame, 1)}
	r.open[r.lastCall] = call
	if len(r.open) == 1 {
		r.setDeadline()
	}
	return r.lastCall, call.reply, nil
}

func (r *route) awaitWindow(ctx context.Context, number uint32, weight int64) error {
	if !r.window.TryAcquire(weight) {
		waiting, stop := context.WithCancel(ctx)
		defer stop()
		defer context.AfterFunc(r.ctx, stop)()
		if r.window.Acquire(waiting, weight) != nil {
			return cmp.Or(ctx.Err(), context.Cause(r.ctx))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	call := r.open[number]
	if call == nil {
		r.window.Release(weight)
		return errors.New("a reply came before its request")
	}
	call.weight = weight
	return nil
}

// end forgets a call that was answered, or never sent. It returns nil for one that is not open.
func (r *route) end(number uint32) *openCall {
	r.mu.Lock()
	defer r.mu.Unlock()
	call := r.open[number]
	if call != nil {
		delete(r.open, number)
		r.window.Release(call.weight)
	}
	return call
}
