package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Each peer's share of a server. A peer past it is slowed, never refused.
const (
	// callWeight is what a call costs in bytes beside its body: the share
	// allows 1,000 small calls a second, 256 at a time.
	callWeight     = 16 << 10
	bytesPerSecond = 16 << 20
	// Quick methods have a sixteenth of that besides.
	quickBytesPerSecond = bytesPerSecond / 16
)

func (l lane) bytesInHand() int64 {
	if l.quick {
		return MaxQuickRequest + callWeight
	}
	return MaxMessage + callWeight
}

func (l lane) bytesPerSecond() rate.Limit {
	if l.quick {
		return quickBytesPerSecond
	}
	return bytesPerSecond
}

// Each source address may start this many handshakes under one name.
const (
	handshakesPerSecond = 5
	handshakeBurst      = 20
	maxHandshakers      = 8192
)

// caller is a peer's share, which outlives its connections.
type caller struct {
	rate   *rate.Limiter
	inHand *semaphore.Weighted
	hangUp context.CancelFunc
}

// Serve answers peers on ln until ctx ends, and returns once no handler runs.
func (t *TLS) Serve(ctx context.Context, ln net.Listener, handler Handler) error {
	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	workers := new(crew)
	defer t.senders.dismiss()
	defer must.Wait(&workers.running)
	defer workers.dismiss()
	gate := handshakeGate{limiters: map[string]*rate.Limiter{}}
	strangers := newLobby()
	for {
		conn, err := ln.Accept()
		switch {
		case err == nil:
			raw := strangers.enter(rawSocket(conn))
			workers.start(func() { t.serveConn(ctx, raw, strangers, &gate, workers, handler) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			t.config.Log.Warn("cannot accept a peer", "err", err)
			clock.Sleep(ctx, time.Second)
		}
	}
}

func (t *TLS) serveConn(ctx context.Context, raw *stranger, strangers *lobby, gate *handshakeGate, workers *crew, handler Handler) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() })

	conn, node, via, err := t.handshake(ctx, raw, gate)
	if strangers.leave(raw); err != nil {
		t.config.Log.Debug("a peer's handshake failed", "err", err)
		return
	}
	share := t.shareOf(via)
	t.replaceConnection(share, hangUp)
	streams := &streams{ctx: ctx, peer: node.Name, handler: handler}
	var idle struct {
		sync.Mutex
		deadline
	}
	stayOpen := func() error {
		idle.Lock()
		defer idle.Unlock()
		return idle.moveTo(time.Now().Add(idleLimit+silenceLimit), conn.SetReadDeadline)
	}
	moved := func() {
		streams.moved()
		_ = stayOpen() // The next read fails too.
	}
	streams.out = newOutbox(conn, moved, func(error) { hangUp() }, t.senders.start)
	for stayOpen() == nil {
		var held int64
		var reportedAt time.Time
		request, err := readFrame(conn, func(kind frameKind, size int) error {
			reportedAt = time.Now()
			if via.quick && (kind.ofStream() || size > MaxQuickRequest) {
				return errors.New("work on the connection for quick methods")
			}
			if err := t.charge(ctx, share, node, size); err != nil || kind.ofStream() {
				return err
			}
			// A caller that keeps to its window waits here only for the handlers of its last connection.
			streams.deaf.Store(true)
			defer streams.deaf.Store(false)
			weight := size + callWeight
			if err := share.inHand.Acquire(ctx, int64(weight)); err != nil {
				return err
			}
			held = int64(weight)
			return nil
		}, func() {
			if moved(); time.Since(reportedAt) >= reportPause && streams.out.isEmpty() {
				reportedAt = time.Now()
				streams.out.post(stillReading)
			}
		})
		if err != nil {
			share.inHand.Release(held)
			return
		}
		if request.kind.ofStream() {
			streams.take(request)
			continue
		}
		workers.start(func() {
			reply := answer(ctx, handler, node.Name, request)
			reply.taken = func() { share.inHand.Release(held) }
			streams.out.post(reply)
		})
	}
}

func (t *TLS) handshake(ctx context.Context, raw net.Conn, gate *handshakeGate) (conn *tls.Conn, node directory.Node, via lane, err error) {
	conn = tls.Server(raw, &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
			if node, err = t.welcome(hello.ServerName); err != nil {
				return nil, err
			}
			if !gate.allow(raw.RemoteAddr(), node.Name) {
				return nil, errors.New("too many handshakes")
			}
			via = lane{node.Name, slices.Contains(hello.SupportedProtos, quickName)}
			return t.serverConfig(node, hello.SupportedProtos), nil
		},
	})
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	if err = conn.HandshakeContext(ctx); err == nil {
		err = t.checkProtocol(node.Name, conn)
	}
	return conn, node, via, err
}

func (t *TLS) shareOf(via lane) *caller {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.callers[via] == nil {
		t.callers[via] = &caller{rate: rate.NewLimiter(via.bytesPerSecond(), 2*int(via.bytesInHand())), inHand: semaphore.NewWeighted(via.bytesInHand()), hangUp: func() {}}
	}
	return t.callers[via]
}

// replaceConnection hangs up on a peer's earlier connection.
func (t *TLS) replaceConnection(share *caller, hangUp context.CancelFunc) {
	t.mu.Lock()
	defer t.mu.Unlock()
	share.hangUp()
	share.hangUp = hangUp
}

// charge waits until a connected peer's share allows a frame of that size.
func (t *TLS) charge(ctx context.Context, share *caller, node directory.Node, size int) error {
	return errors.Join(share.rate.WaitN(ctx, size+callWeight), t.stillWelcome(node))
}

// handshakeGate bounds the signatures that callers can cause before they have
// proved who they are. It counts by address too, since anyone can claim a name.
type handshakeGate struct {
	mu       sync.Mutex
	limiters map[string]*rate.Limiter
}

func (g *handshakeGate) allow(from net.Addr, name string) bool {
	address, _, _ := net.SplitHostPort(from.String())
	key := address + " " + name
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.limiters[key] == nil {
		if len(g.limiters) >= maxHandshakers {
			clear(g.limiters)
		}
		g.limiters[key] = rate.NewLimiter(handshakesPerSecond, handshakeBurst)
	}
	return g.limiters[key].Allow()
}
