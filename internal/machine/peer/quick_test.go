package peer_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

const toil peer.Method[string, struct{}] = "test.toil"

var (
	hello     = peer.Quick(peer.Method[string, string]("test.hello"))
	quickToil = peer.Quick(peer.Method[string, struct{}]("test.quick-toil"))
)

// toiler is the node b, whose handlers of work end only with their connection.
type toiler struct {
	inHand atomic.Int32
	heard  chan struct{}
	stop   func()
}

func (n *trio) toiler() *toiler {
	b, mux := &toiler{heard: make(chan struct{}, 1)}, &peer.Mux{}
	hello.Handle(mux, func(_ context.Context, _, text string) (string, error) { return text, nil })
	for _, method := range []peer.Method[string, struct{}]{toil, quickToil} {
		method.Handle(mux, func(ctx context.Context, _, _ string) (struct{}, error) {
			b.inHand.Add(1)
			<-ctx.Done()
			return struct{}{}, ctx.Err()
		})
	}
	mux.HandleStream("test.beat", func(*peer.Stream) (peer.Receive, error) {
		return func([]byte) error { b.heard <- struct{}{}; return nil }, nil
	})
	ctx, stop := context.WithCancel(n.t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = n.network("b", hosttest.Key("b"), &peer.Bans{}).Serve(ctx, n.listeners["b"], mux) })
	b.stop = func() { stop(); serving.Wait() }
	n.t.Cleanup(b.stop)
	return b
}

// fill makes more calls than the share holds. It returns how many of them have ended.
func (b *toiler) fill(t *testing.T, a *peer.TLS, method peer.Method[string, struct{}], calls int, share int32) *atomic.Int32 {
	ended := new(atomic.Int32)
	for range calls {
		go func() {
			_, _ = method.Call(t.Context(), a, "b", "")
			ended.Add(1)
		}()
	}
	for b.inHand.Load() < share && ended.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	return ended
}

func TestSignsOfLifePassAFullShare(t *testing.T) {
	n := newTrio(t)
	b, a := n.toiler(), n.caller("a")
	ended := b.fill(t, a, toil, 400, 256)
	must.Get(hello.Call(t.Context(), a, "b", "hello"))
	s := must.Get(a.Open(t.Context(), "b", "test.beat", func(*peer.Stream) (peer.Receive, error) { return nil, nil }))
	s.Send([]byte("beat"))
	select {
	case <-b.heard:
	case <-s.Context().Done():
		t.Fatal(context.Cause(s.Context()))
	}
	if ended.Load() > 0 || b.inHand.Load() != 256 {
		t.Errorf("%d calls of work have ended and %d are in hand, want 0 and 256", ended.Load(), b.inHand.Load())
	}
}

func TestQuickCallsHaveASmallShare(t *testing.T) {
	n := newTrio(t)
	b, a := n.toiler(), n.caller("a")
	if _, err := hello.Call(t.Context(), a, "b", strings.Repeat("x", peer.MaxQuickRequest)); err == nil {
		t.Error("a request past the limit was sent")
	}
	b.fill(t, a, quickToil, 40, 16)
	must.Get(hello.Call(t.Context(), n.caller("c"), "b", "hello"))
	if got := b.inHand.Load(); got != 16 {
		t.Errorf("%d quick calls of one peer are in hand, want 16", got)
	}
}

func TestAConnectionClosesWithItsServer(t *testing.T) {
	n := newTrio(t)
	b := n.toiler()
	_, conn, err := hello.CallOver(t.Context(), n.caller("a"), "b", "hello")
	if err != nil || conn.Closed() {
		t.Fatalf("closed at once: %v", err)
	}
	b.stop()
	for began := time.Now(); !conn.Closed(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the connection is still open")
		}
	}
}

func TestASimulatedConnectionClosesWithItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var net peertest.Network
		mux := &peer.Mux{}
		hello.Handle(mux, func(_ context.Context, _, text string) (string, error) { return text, nil })
		a, b := net.Join("a", mux, &peer.Bans{}), net.Join("b", mux, &peer.Bans{})
		_, conn, err := hello.CallOver(t.Context(), a, "b", "hello")
		if err != nil || conn.Closed() {
			t.Fatalf("closed at once: %v", err)
		}
		b.Leave()
		net.Join("b", mux, &peer.Bans{})
		must.Get(hello.Call(t.Context(), a, "b", "hello"))
		if !conn.Closed() {
			t.Error("the connection has outlived a restart")
		}
	})
}
